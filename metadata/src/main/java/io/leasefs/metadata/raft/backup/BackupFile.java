package io.leasefs.metadata.raft.backup;

import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.ImageVerifier;
import io.leasefs.protocol.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A metadata backup: a header that names the cluster, then an image. The layout is in docs/design/formats/backup.md. */
public final class BackupFile {
    /** "LFSBACKP" in ASCII. */
    private static final long MAGIC = 0x4C46_5342_4143_4B50L;

    private static final int VERSION = 1;

    private BackupFile() {}

    /**
     * Writes {@code image} to {@code temporaryFile}, verifies it, and renames it durably to {@code targetFile}. The image may
     * be of a later release. The temporary file is deleted after a failure.
     */
    public static void writeBackup(Path temporaryFile, Path targetFile, String clusterId, FrozenImage image)
            throws IOException {
        try {
            try (var output =
                    new BufferedOutputStream(Files.newOutputStream(temporaryFile, StandardOpenOption.WRITE))) {
                writeHeader(output, clusterId);
                image.writeImage(output);
            }
            DurableFiles.syncPath(temporaryFile);
            verifyFile(temporaryFile, clusterId, ImageReader::verifyChecksums);
            DurableFiles.renamePath(temporaryFile, targetFile);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private static void writeHeader(OutputStream output, String clusterId) throws IOException {
        var header = new DataOutputStream(output);
        header.writeLong(MAGIC);
        header.writeInt(VERSION);
        header.writeUTF(clusterId);
    }

    /** Checks that {@code file} is a complete, undamaged backup of {@code clusterId} that this release can restore. */
    public static void verifyBackup(Path file, String clusterId) throws IOException {
        verifyFile(file, clusterId, ImageReader::verifyImage);
    }

    private static void verifyFile(Path file, String clusterId, ImageVerifier verifier) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            try {
                readHeader(input, clusterId);
                verifier.verifyImage(input);
            } catch (IOException error) {
                String reason = error instanceof EOFException ? "its header is truncated" : error.getMessage();
                throw new IOException("%s is not a usable backup: %s".formatted(file, reason), error);
            }
        }
    }

    public static void copyImage(Path file, String clusterId, OutputStream output) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            readHeader(input, clusterId);
            input.transferTo(output);
        }
    }

    private static void readHeader(InputStream input, String clusterId) throws IOException {
        var header = new DataInputStream(input);
        if (header.readLong() != MAGIC) {
            throw new IOException("it does not start with LFSBACKP");
        }
        int version = header.readInt();
        if (version != VERSION) {
            throw new IOException("it has format version %d, expected %d".formatted(version, VERSION));
        }
        String storedClusterId = header.readUTF();
        if (!storedClusterId.equals(clusterId)) {
            throw new IOException("it belongs to cluster %s, not to cluster %s".formatted(storedClusterId, clusterId));
        }
    }
}
