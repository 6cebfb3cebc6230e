package io.leasefs.client;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.read.ReaderGroup;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.DirectoryPage;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListDirectory;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads statuses and listings. The leader knows only the logged length of an open file, so that file's chunk servers
 * are asked for its visible length. Paths must be validated and normalized.
 */
record StatusReader(MetadataClient metadata, Supplier<ReaderGroup> readerGroups, Duration operationTimeout) {
    /** How long a listing waits for the visible length of an open file. */
    private static final Duration LISTING_LENGTH_TIMEOUT = Duration.ofSeconds(1);

    /**
     * The last, empty page of a listing whose directory was replaced by a file after the previous page. That file is
     * not an entry of the directory.
     */
    private static final DirectoryPage EMPTY_LAST_PAGE =
            DirectoryPage.newBuilder().setIsDirectory(true).build();

    CompletableFuture<FileStatus> getStatus(String path) {
        return metadata.callLeader(MetadataRequest.newBuilder().setStatPath(path))
                .thenApply(MetadataResponse::getStatus)
                .thenCompose(inode -> inode.getIsOpen()
                        ? resolveOpenFile(path, inode)
                        : CompletableFuture.completedFuture(FileStatus.fromInode(path, inode, false)));
    }

    CompletableFuture<FileStatus> getPrefixStatus(String path) {
        return metadata.callLeader(MetadataRequest.newBuilder().setStatPath(path))
                .thenCompose(response -> resolveEntry(path, response.getStatus()));
    }

    /**
     * The page takes effect at the leader's last answer. A visible length never decreases, so a length that is known before
     * that answer is a lower bound at that moment, and is exact if the file still has it afterwards. If a file is longer than
     * its logged length, the page is therefore requested a second time.
     */
    CompletableFuture<ListingPage> listDirectoryPage(
            String path, String startAfterName, int maxEntryCount, boolean includeHealth) {
        Supplier<CompletableFuture<DirectoryPage>> pages =
                () -> fetchPage(path, startAfterName, maxEntryCount, includeHealth);
        return pages.get()
                .thenCompose(page -> resolveLengths(page, Set.of()).thenCompose(lengths -> {
                    if (page.getEntriesList().stream()
                            .allMatch(inode -> getKnownLength(inode, lengths) == inode.getLength())) {
                        return CompletableFuture.completedFuture(createPage(path, page, Map.of(), lengths));
                    }
                    Set<Long> unresolvedIds = page.getEntriesList().stream()
                            .filter(inode -> inode.getIsOpen() && !lengths.containsKey(inode.getInodeId()))
                            .map(InodeStatus::getInodeId)
                            .collect(Collectors.toSet());
                    return pages.get()
                            .thenCompose(secondPage -> resolveLengths(secondPage, unresolvedIds)
                                    .thenApply(laterLengths -> createPage(path, secondPage, lengths, laterLengths)));
                }));
    }

    private CompletableFuture<DirectoryPage> fetchPage(
            String path, String startAfterName, int maxEntryCount, boolean includeHealth) {
        return metadata.callLeader(MetadataRequest.newBuilder()
                        .setList(ListDirectory.newBuilder()
                                .setPath(path)
                                .setStartAfterName(startAfterName)
                                .setMaxEntryCount(maxEntryCount)
                                .setIncludeHealth(includeHealth)))
                .thenApply(MetadataResponse::getListing)
                .thenApply(page -> page.getIsDirectory() || startAfterName.isEmpty() ? page : EMPTY_LAST_PAGE);
    }

    CompletableFuture<List<FileStatus>> listDirectory(String path) {
        return collectPages(path, "", new ArrayList<>());
    }

    /** If the file leaves its path meanwhile, another may have taken it, so the path is looked up again. */
    private CompletableFuture<FileStatus> resolveOpenFile(String path, InodeStatus loggedStatus) {
        return resolveAtPath(path, loggedStatus, operationTimeout)
                .thenApply(inode -> FileStatus.fromInode(path, inode, false))
                .exceptionallyCompose(error -> Failures.unwrapError(error) instanceof NotFoundException
                        ? getStatus(path)
                        : CompletableFuture.failedFuture(error));
    }

    /** Returns the visible lengths of the open files by inode id, except for {@code skippedIds} and failed queries. */
    private CompletableFuture<Map<Long, Long>> resolveLengths(DirectoryPage page, Set<Long> skippedIds) {
        Map<Long, Long> lengths = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(page.getEntriesList().stream()
                        .filter(inode -> inode.getIsOpen() && !skippedIds.contains(inode.getInodeId()))
                        .map(inode -> readerGroups
                                .get()
                                .resolveStatus(inode.getInodeId(), LISTING_LENGTH_TIMEOUT)
                                .thenAccept(status -> lengths.put(inode.getInodeId(), status.getLength())))
                        .toArray(CompletableFuture[]::new))
                .handle((ignored, error) -> lengths);
    }

    /** {@code earlierLengths} were resolved before {@code page} was requested, and {@code laterLengths} after it arrived. */
    private static ListingPage createPage(
            String path, DirectoryPage page, Map<Long, Long> earlierLengths, Map<Long, Long> laterLengths) {
        String prefix = path.endsWith("/") ? path : path + "/";
        List<FileStatus> entries = page.getEntriesList().stream()
                .map(inode -> {
                    String entryPath = page.getIsDirectory() ? prefix + inode.getName() : path;
                    if (!inode.getIsOpen()) {
                        return FileStatus.fromInode(entryPath, inode, false);
                    }
                    long length = getKnownLength(inode, earlierLengths);
                    boolean isLowerBound = laterLengths.getOrDefault(inode.getInodeId(), -1L) != length;
                    return FileStatus.fromInode(
                            entryPath, inode.toBuilder().setLength(length).build(), isLowerBound);
                })
                .toList();
        return new ListingPage(entries, page.getHasMore(), page.getIsDirectory());
    }

    private static long getKnownLength(InodeStatus inode, Map<Long, Long> lengths) {
        return Math.max(inode.getLength(), lengths.getOrDefault(inode.getInodeId(), 0L));
    }

    private CompletableFuture<FileStatus> resolveEntry(String path, InodeStatus inode) {
        if (!inode.getIsOpen()) {
            return CompletableFuture.completedFuture(FileStatus.fromInode(path, inode, false));
        }
        return resolveAtPath(path, inode, LISTING_LENGTH_TIMEOUT)
                .handle((resolved, error) -> error == null
                        ? FileStatus.fromInode(
                                path,
                                resolved.toBuilder()
                                        .setHealth(inode.getHealth())
                                        .build(),
                                false)
                        : FileStatus.fromInode(path, inode, true));
    }

    /** Fails with {@code NOT_FOUND} if the file has left {@code path}, which then may never have had the resolved status. */
    private CompletableFuture<InodeStatus> resolveAtPath(String path, InodeStatus loggedStatus, Duration timeout) {
        ReaderGroup group = readerGroups.get();
        return group.resolveStatus(loggedStatus.getInodeId(), timeout)
                .thenCompose(status -> status.equals(loggedStatus)
                        ? CompletableFuture.completedFuture(status)
                        : group.confirmPath(path, status.getInodeId())
                                .thenCompose(isConfirmed -> isConfirmed
                                        ? CompletableFuture.completedFuture(status)
                                        : CompletableFuture.failedFuture(LeaseFsException.create(
                                                ErrorCode.NOT_FOUND, "%s was replaced", path))));
    }

    private CompletableFuture<List<FileStatus>> collectPages(
            String path, String startAfterName, List<FileStatus> entries) {
        return listDirectoryPage(path, startAfterName, 0, false).thenCompose(page -> {
            entries.addAll(page.entries());
            return page.hasMore()
                    ? collectPages(path, entries.get(entries.size() - 1).getName(), entries)
                    : CompletableFuture.completedFuture(entries);
        });
    }
}
