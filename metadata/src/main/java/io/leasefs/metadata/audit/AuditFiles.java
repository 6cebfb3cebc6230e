package io.leasefs.metadata.audit;

import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** A numbered series of files of JSON lines, of which the newest are kept. Not thread-safe. */
final class AuditFiles {
    static final String SUFFIX = ".jsonl";

    /** Removes the oldest file of the series. */
    interface Remover {
        void removeFile(Path file) throws IOException;
    }

    private final Path directory;
    private final String prefix;
    private final long maxFileBytes;
    private final int maxFileCount;
    private final Remover remover;

    AuditFiles(Path directory, String seriesName, long maxFileBytes, int maxFileCount, Remover remover) {
        this.remover = remover;
        this.directory = directory;
        this.prefix = seriesName + "-";
        this.maxFileBytes = maxFileBytes;
        this.maxFileCount = maxFileCount;
    }

    /** Returns the files whose names start with {@code prefix}, in name order. */
    static List<Path> listFiles(Path directory, String prefix) throws IOException {
        Pattern syntax = Pattern.compile(Pattern.quote(prefix) + "[a-z-]*[0-9]{10}" + Pattern.quote(SUFFIX));
        return DurableFiles.listDirectory(directory).stream()
                .filter(file -> syntax.matcher(file.getFileName().toString()).matches())
                .toList();
    }

    /** Appends whole lines durably. */
    void appendLines(byte[] lines) throws IOException {
        if (lines.length == 0) {
            return;
        }
        var files = new ArrayList<>(listFiles(directory, prefix));
        if (files.isEmpty() || Files.size(files.getLast()) >= maxFileBytes) {
            files.add(Files.createFile(getNextFile(directory, prefix, files)));
            syncDirectory(directory);
        }
        for (Path file : files.subList(0, Math.max(0, files.size() - maxFileCount))) {
            remover.removeFile(file);
        }
        try (var file = new RandomAccessFile(files.getLast().toFile(), "rw")) {
            // A crash or a full disk may have left part of a line.
            file.seek(Math.max(0, file.length() - 1));
            if (file.length() > 0 && file.read() != '\n') {
                file.write('\n');
            }
            file.write(lines);
            file.getChannel().force(false);
        }
    }

    /** Returns the name that follows {@code files}, a result of {@link #listFiles}. */
    static Path getNextFile(Path directory, String prefix, List<Path> files) {
        long number = files.isEmpty() ? 0 : parseNumber(prefix, files.getLast()) + 1;
        return directory.resolve(String.format(Locale.ROOT, "%s%010d%s", prefix, number, SUFFIX));
    }

    static void syncDirectory(Path directory) throws IOException {
        try (var channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private static long parseNumber(String prefix, Path file) {
        String name = file.getFileName().toString();
        return Long.parseLong(name, prefix.length(), name.length() - SUFFIX.length(), 10);
    }
}
