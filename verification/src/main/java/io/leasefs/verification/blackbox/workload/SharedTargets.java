package io.leasefs.verification.blackbox.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * The tree and the files that the clients currently compete for. Both are replaced regularly, which bounds the
 * checker's work per scope.
 */
final class SharedTargets {
    private static final int MAX_TREE_OPERATION_COUNT = 400;
    private static final int MAX_TREE_UNKNOWN_COUNT = 4;
    private static final double OLD_FILE_PROBABILITY = 0.1;

    private final String rootDirectory;
    private final int activeFileCount;
    private final List<String> files = new ArrayList<>();
    private int treeIndex;
    private int treeOperationCount;
    private int treeUnknownCount;
    private long lastWriterId;

    SharedTargets(String rootDirectory, int activeFileCount) {
        this.rootDirectory = rootDirectory;
        this.activeFileCount = activeFileCount;
    }

    String getObjectDirectory() {
        return rootDirectory + "/objects";
    }

    synchronized String getCurrentTree() {
        return rootDirectory + "/tree-" + treeIndex;
    }

    synchronized void countTreeOperation(boolean isUnknown) {
        treeUnknownCount += isUnknown ? 1 : 0;
        if (++treeOperationCount >= MAX_TREE_OPERATION_COUNT || treeUnknownCount >= MAX_TREE_UNKNOWN_COUNT) {
            treeIndex++;
            treeOperationCount = 0;
            treeUnknownCount = 0;
        }
    }

    synchronized long allocateWriterId() {
        return ++lastWriterId;
    }

    String getNewFilePath(long writerId) {
        return rootDirectory + "/file-" + writerId;
    }

    /** Makes a file whose create was acknowledged available to all clients. */
    synchronized void addFile(String path) {
        files.add(path);
    }

    synchronized List<String> listFiles() {
        return List.copyOf(files);
    }

    /** Picks one of the newest files, or occasionally any file. */
    synchronized Optional<String> pickFile(Random random) {
        int firstIndex = random.nextDouble() < OLD_FILE_PROBABILITY ? 0 : Math.max(0, files.size() - activeFileCount);
        return files.isEmpty() ? Optional.empty() : Optional.of(files.get(random.nextInt(firstIndex, files.size())));
    }
}
