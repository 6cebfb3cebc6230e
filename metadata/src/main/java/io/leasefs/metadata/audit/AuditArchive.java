package io.leasefs.metadata.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One file for the lines that a rotation would delete. If they exceed its size, the tokens with the most bytes lose their
 * oldest lines, so no token can push another below an equal share. Not thread-safe.
 */
final class AuditArchive {
    static final String PREFIX = "archive-";
    private static final Pattern TOKEN_FIELD = Pattern.compile("\"token\":\"([^\"]*)\"");

    private interface LineVisitor {
        void visitLine(String tokenName, String line) throws IOException;
    }

    private final Path directory;
    private final long maxBytes;

    AuditArchive(Path directory, long maxBytes) {
        this.directory = directory;
        this.maxBytes = maxBytes;
    }

    /** Merges {@code file} into the archive, and deletes it. A crash can only repeat lines. */
    void archiveFile(Path file) throws IOException {
        var sources = new ArrayList<>(AuditFiles.listFiles(directory, PREFIX));
        // A new name makes a reader start again, whose offset would no longer be valid.
        Path target = AuditFiles.getNextFile(directory, PREFIX, sources);
        sources.add(file);
        Path temporaryFile = directory.resolve("archive.tmp");
        try {
            writeShares(sources, temporaryFile);
            Files.setLastModifiedTime(temporaryFile, Files.getLastModifiedTime(file));
            try (var channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                channel.force(true);
            }
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        AuditFiles.syncDirectory(directory);
        for (Path source : sources) {
            Files.delete(source);
        }
    }

    private void writeShares(List<Path> sources, Path target) throws IOException {
        var bytesByToken = new Object2LongOpenHashMap<String>();
        visitLines(sources, (tokenName, line) -> bytesByToken.addTo(tokenName, line.length()));
        long shareBytes =
                computeShareBytes(bytesByToken.values().longStream().sorted().toArray());
        try (Writer writer = Files.newBufferedWriter(target, ISO_8859_1)) {
            visitLines(sources, (tokenName, line) -> {
                // The previous value counts this line and the later ones of its token.
                if (bytesByToken.addTo(tokenName, -line.length()) <= shareBytes) {
                    writer.write(line);
                }
            });
        }
    }

    /** Returns the greatest limit per token under which all of them fit. */
    private long computeShareBytes(long[] ascendingSizes) {
        long freeBytes = maxBytes;
        for (int index = 0; index < ascendingSizes.length; index++) {
            long shareBytes = freeBytes / (ascendingSizes.length - index);
            if (ascendingSizes[index] > shareBytes) {
                return shareBytes;
            }
            freeBytes -= ascendingSizes[index];
        }
        return maxBytes;
    }

    /** Passes each line with its terminator, one character per byte, so that torn UTF-8 is no error. */
    private static void visitLines(List<Path> files, LineVisitor visitor) throws IOException {
        for (Path file : files) {
            try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    Matcher field = TOKEN_FIELD.matcher(line);
                    visitor.visitLine(field.find() ? field.group(1) : "", line + "\n");
                }
            }
        }
    }
}
