package io.leasefs.verification.blackbox.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Empties and rolls back the directories of a node. A directory itself stays, because it may be a mount point. */
final class DirectoryFaults {
    private DirectoryFaults() {}

    /** The node is paused meanwhile, so the copy is what a crash at that instant would leave. */
    static void saveCopy(LocalNode node, Path directory) throws IOException, InterruptedException {
        node.pause();
        try {
            Programs.runProgram(
                    "cp", "-a", directory.toString(), getCopyPath(node).toString());
        } finally {
            node.resume();
        }
    }

    static void emptyDirectory(Path directory) throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void deleteJournalFiles(Path directory) throws IOException {
        try (var paths = Files.newDirectoryStream(directory, "*.journal")) {
            for (Path path : paths) {
                Files.deleteIfExists(path);
            }
        }
    }

    /** Replaces the contents of {@code directory} with those that {@link #saveCopy} has saved. */
    static void restoreCopy(LocalNode node, Path directory) throws IOException, InterruptedException {
        emptyDirectory(directory);
        Programs.runProgram("cp", "-a", "-T", getCopyPath(node).toString(), directory.toString());
        MoreFiles.deleteRecursively(getCopyPath(node), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void swapDirectories(Path first, Path second) throws IOException, InterruptedException {
        // Unlike Files.move, mv also moves a directory with its files to another file system.
        String temporary = first + ".swapped";
        Programs.runProgram("mv", first.toString(), temporary);
        Programs.runProgram("mv", second.toString(), first.toString());
        Programs.runProgram("mv", temporary, second.toString());
    }

    private static Path getCopyPath(LocalNode node) {
        return node.getDataDirectory().resolveSibling(node.getName() + ".copy");
    }
}
