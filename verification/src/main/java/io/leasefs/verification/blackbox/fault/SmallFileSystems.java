package io.leasefs.verification.blackbox.fault;

import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Gives each chunk server a tmpfs of its own, which a fault can fill. It needs the right to mount. */
final class SmallFileSystems implements AutoCloseable {
    private static final String FILLER_NAME = "filler";

    private final List<Path> mountPoints = new ArrayList<>();

    void mountFileSystem(LocalNode server, long sizeBytes) throws IOException, InterruptedException {
        Path directory = Files.createDirectories(server.getDataDirectory());
        Programs.runProgram("mount", "-t", "tmpfs", "-o", "size=" + sizeBytes, "tmpfs", directory.toString());
        mountPoints.add(directory);
    }

    /** Allocates space until at most {@code remainingBytes} are free. The server allocates and frees space meanwhile. */
    static void fillFileSystem(LocalNode server, long remainingBytes) throws IOException {
        Path directory = server.getDataDirectory();
        var block = new byte[64 << 10];
        try (var output = Files.newOutputStream(directory.resolve(FILLER_NAME))) {
            while (directory.toFile().getUsableSpace() > remainingBytes) {
                output.write(block);
            }
        } catch (IOException e) {
            if (!String.valueOf(e.getMessage()).contains("No space left")) {
                throw e;
            }
        }
    }

    static void deleteFiller(LocalNode server) throws IOException {
        Files.deleteIfExists(server.getDataDirectory().resolve(FILLER_NAME));
    }

    @Override
    public void close() throws IOException {
        try {
            for (Path mountPoint : mountPoints) {
                Programs.runProgram("umount", "--lazy", mountPoint.toString());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while unmounting " + mountPoints, e);
        }
    }
}
