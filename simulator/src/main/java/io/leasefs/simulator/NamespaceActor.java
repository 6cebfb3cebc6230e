package io.leasefs.simulator;

import io.leasefs.client.FileStatus;
import io.leasefs.client.ListingPage;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RestoreEntry;
import io.leasefs.simulator.NamespaceModel.Version;
import io.leasefs.testkit.SimulatedProcess;
import java.util.List;
import java.util.Map;

/** Creates directories, and renames, deletes, restores, inspects and lists paths, some of which other actors are using. */
final class NamespaceActor extends Actor {
    NamespaceActor(Workload workload, SimulatedClient node, SimulatedProcess process) {
        super(workload, node, process);
    }

    @Override
    void startJob() {
        String path = workload.drawPath();
        boolean flag = scheduler.drawChance(0.5);
        switch (scheduler.getRandom().nextInt(8)) {
            case 0, 1 ->
                callEdit(
                        EditRequest.newBuilder()
                                .setMakeDirectory(
                                        MakeDirectory.newBuilder().setPath(path).setCreateParents(flag)),
                        () -> client.createDirectory(path, flag),
                        (_, _) -> finishJob());
            case 2 -> renamePath(path, workload.drawPath(), flag);
            case 3 -> deletePath(path, flag, scheduler.drawChance(0.3));
            case 4 -> listDirectory(flag ? path : PathModel.getParent(workload.drawFilePath(true)));
            case 5 -> {
                List<String> deletedPaths = workload.getModel().getPaths().listDeletedPaths();
                restorePath(deletedPaths.isEmpty() ? path : scheduler.drawElement(deletedPaths));
            }
            default -> getStatus(flag ? path : workload.drawFilePath(true));
        }
    }

    private void deletePath(String path, boolean recursive, boolean isPermanent) {
        callEdit(
                EditRequest.newBuilder()
                        .setDelete(Delete.newBuilder()
                                .setPath(path)
                                .setRecursive(recursive)
                                .setPermanent(isPermanent)),
                () -> isPermanent ? client.deletePathPermanently(path, recursive) : client.deletePath(path, recursive),
                (_, _) -> finishJob());
    }

    private void restorePath(String path) {
        callEdit(
                EditRequest.newBuilder()
                        .setRestore(RestoreEntry.newBuilder().setPath(path).setTargetPath(path)),
                () -> client.restorePath(path, 0, path),
                (_, _) -> finishJob());
    }

    private void renamePath(String sourcePath, String targetPath, boolean overwrite) {
        callEdit(
                EditRequest.newBuilder()
                        .setRename(Rename.newBuilder()
                                .setSourcePath(sourcePath)
                                .setTargetPath(targetPath)
                                .setOverwrite(overwrite)),
                () -> client.renamePath(sourcePath, targetPath, overwrite),
                (_, _) -> finishJob());
    }

    private void getStatus(String path) {
        long startNanos = scheduler.getNanoTime();
        NamespaceChecker checker = workload.getNamespaceChecker();
        int versionIndex = checker.beginRead();
        awaitCall(
                "stat",
                path,
                client.getStatus(path),
                status -> {
                    checker.checkRead(
                            versionIndex, status, version -> version.paths().getEntry(path) == toEntry(status));
                    checkFileStatus(status, versionIndex, startNanos);
                    finishJob();
                },
                code -> {
                    checker.checkFailedRead(versionIndex, path, code);
                    finishJob();
                });
    }

    private void listDirectory(String path) {
        long startNanos = scheduler.getNanoTime();
        NamespaceChecker checker = workload.getNamespaceChecker();
        int versionIndex = checker.beginRead();
        String startAfterName = scheduler.drawElement(List.of("", "", "a", "file-2"));
        int maxEntryCount = scheduler.drawElement(List.of(2, 100));
        awaitCall(
                "list",
                path,
                client.listDirectoryPage(path, startAfterName, maxEntryCount, scheduler.drawChance(0.2)),
                page -> {
                    checker.checkRead(versionIndex, page, version -> matchesPage(version, path, startAfterName, page));
                    page.entries().forEach(status -> checkFileStatus(status, versionIndex, startNanos));
                    finishJob();
                },
                code -> {
                    checker.checkFailedRead(versionIndex, path, code);
                    finishJob();
                });
    }

    private void checkFileStatus(FileStatus status, int versionIndex, long startNanos) {
        if (!status.isDirectory()) {
            workload.getNamespaceChecker()
                    .checkRead(
                            versionIndex,
                            status,
                            version -> version.openFileIds().contains(status.inodeId()) == status.isOpen());
            workload.getFiles()
                    .recordLength(status.inodeId(), status.isLengthLowerBound() ? 0 : startNanos, status.length());
        }
    }

    private static boolean matchesPage(Version version, String path, String startAfterName, ListingPage page) {
        List<Map.Entry<String, Long>> entries = page.entries().stream()
                .map(status -> Map.entry(status.path(), toEntry(status)))
                .toList();
        long entry = version.paths().getEntry(path);
        if (entry > 0 && !startAfterName.isEmpty()) {
            // A file has replaced the directory, which ends the listing.
            return page.equals(new ListingPage(List.of(), false, true));
        }
        if (entry != PathModel.DIRECTORY || !page.isDirectory()) {
            return !page.isDirectory() && entries.equals(List.of(Map.entry(path, entry)));
        }
        List<Map.Entry<String, Long>> children = version.paths().getDescendants(path).entrySet().stream()
                .filter(child -> PathModel.getParent(child.getKey()).equals(path))
                .filter(child -> child.getKey()
                                .substring(child.getKey().lastIndexOf('/') + 1)
                                .compareTo(startAfterName)
                        > 0)
                .toList();
        return page.hasMore()
                ? children.size() > entries.size()
                        && children.subList(0, entries.size()).equals(entries)
                : children.equals(entries);
    }

    private static long toEntry(FileStatus status) {
        return status.isDirectory() ? PathModel.DIRECTORY : status.inodeId();
    }
}
