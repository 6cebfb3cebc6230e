package io.leasefs.client;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.read.ReaderGroup;
import io.leasefs.client.read.ReaderGroup.ProvenStatus;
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
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads statuses and listings. The leader knows only the logged length of an open file, so that file's chunk servers
 * are asked for its visible length. Paths must be validated and normalized.
 */
record StatusReader(MetadataClient metadata, Supplier<ReaderGroup> readerGroups, Duration operationTimeout) {
    /**
     * The last, empty page of a listing whose directory was replaced by a file after the previous page. That file is
     * not an entry of the directory.
     */
    private static final DirectoryPage EMPTY_LAST_PAGE =
            DirectoryPage.newBuilder().setIsDirectory(true).build();

    CompletableFuture<FileStatus> getStatus(String path) {
        return readStatus(
                path,
                fileId -> readerGroups
                        .get()
                        .resolveStatus(fileId, operationTimeout)
                        .thenApply(inode -> new ProvenStatus(inode, false)));
    }

    CompletableFuture<FileStatus> getPrefixStatus(String path) {
        return readStatus(path, fileId -> readerGroups.get().resolveProvenStatus(fileId));
    }

    /**
     * The page takes effect at the leader's last answer. A visible length never decreases, so a length that is known before
     * that answer is a lower bound at that moment, and is exact if the file still has it afterwards. If a file is longer than
     * its logged length or is gone, the page is therefore requested a second time.
     */
    CompletableFuture<ListingPage> listDirectoryPage(
            String path, String startAfterName, int maxEntryCount, boolean includeHealth) {
        return listDirectoryPage(path, () -> fetchPage(path, startAfterName, maxEntryCount, includeHealth));
    }

    /** The result has the entries of the last page that {@code pages} supplies. */
    CompletableFuture<ListingPage> listDirectoryPage(String path, Supplier<CompletableFuture<DirectoryPage>> pages) {
        return pages.get()
                .thenCompose(page -> resolveLengths(page, Set.of()).thenCompose(lengths -> {
                    if (page.getEntriesList().stream()
                            .allMatch(inode -> (!inode.getIsOpen() || lengths.containsKey(inode.getInodeId()))
                                    && getKnownLength(inode, lengths) == inode.getLength())) {
                        return CompletableFuture.completedFuture(createPage(path, page, Map.of(), lengths));
                    }
                    Set<Long> unresolvedIds = page.getEntriesList().stream()
                            .filter(inode -> inode.getIsOpen() && getExactLength(inode, lengths) < 0)
                            .map(InodeStatus::getInodeId)
                            .collect(Collectors.toSet());
                    return pages.get()
                            .thenCompose(secondPage -> resolveLengths(secondPage, unresolvedIds)
                                    .thenApply(laterLengths -> createPage(path, secondPage, lengths, laterLengths)));
                }));
    }

    CompletableFuture<ListingPage> listLoggedPage(
            String path, String startAfterName, int maxEntryCount, boolean isUtf8Order) {
        return fetchPage(createListRequest(path, startAfterName, maxEntryCount).setIsUtf8Order(isUtf8Order))
                .thenApply(page -> createLoggedPage(path, page));
    }

    static ListingPage createLoggedPage(String path, DirectoryPage page) {
        return createPage(path, page, Map.of(), Map.of());
    }

    private CompletableFuture<DirectoryPage> fetchPage(
            String path, String startAfterName, int maxEntryCount, boolean includeHealth) {
        return fetchPage(createListRequest(path, startAfterName, maxEntryCount).setIncludeHealth(includeHealth));
    }

    static ListDirectory.Builder createListRequest(String path, String startAfterName, int maxEntryCount) {
        return ListDirectory.newBuilder()
                .setPath(path)
                .setStartAfterName(startAfterName)
                .setMaxEntryCount(maxEntryCount);
    }

    CompletableFuture<DirectoryPage> fetchPage(ListDirectory.Builder request) {
        return metadata.callLeader(MetadataRequest.newBuilder().setList(request))
                .thenApply(MetadataResponse::getListing)
                .thenApply(page ->
                        page.getIsDirectory() || request.getStartAfterName().isEmpty() ? page : EMPTY_LAST_PAGE);
    }

    CompletableFuture<List<FileStatus>> listDirectory(String path) {
        return collectPages(path, "", new ArrayList<>());
    }

    /** If an open file leaves its path meanwhile, another may have taken it, so the path is looked up again. */
    private CompletableFuture<FileStatus> readStatus(
            String path, LongFunction<CompletableFuture<ProvenStatus>> resolver) {
        return metadata.callLeader(MetadataRequest.newBuilder().setStatPath(path))
                .thenApply(MetadataResponse::getStatus)
                .thenCompose(inode -> !inode.getIsOpen()
                        ? CompletableFuture.completedFuture(FileStatus.fromInode(path, inode, false))
                        : resolver.apply(inode.getInodeId())
                                .thenCompose(status -> confirmPath(path, inode, status))
                                .exceptionallyCompose(error -> Failures.unwrapError(error) instanceof NotFoundException
                                        ? readStatus(path, resolver)
                                        : CompletableFuture.failedFuture(error)));
    }

    /** Returns the proven lengths of the open files by inode id, except for {@code skippedIds} and failed queries. */
    private CompletableFuture<Map<Long, ProvenStatus>> resolveLengths(DirectoryPage page, Set<Long> skippedIds) {
        Map<Long, ProvenStatus> lengths = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(page.getEntriesList().stream()
                        .filter(inode -> inode.getIsOpen() && !skippedIds.contains(inode.getInodeId()))
                        .map(inode -> readerGroups
                                .get()
                                .resolveProvenStatus(inode.getInodeId())
                                .thenAccept(status -> lengths.put(inode.getInodeId(), status)))
                        .toArray(CompletableFuture[]::new))
                .handle((ignored, error) -> lengths);
    }

    /** {@code earlierLengths} were resolved before {@code page} was requested, and {@code laterLengths} after it arrived. */
    private static ListingPage createPage(
            String path,
            DirectoryPage page,
            Map<Long, ProvenStatus> earlierLengths,
            Map<Long, ProvenStatus> laterLengths) {
        String prefix = path.endsWith("/") ? path : path + "/";
        List<FileStatus> entries = page.getEntriesList().stream()
                .map(inode -> {
                    String entryPath = page.getIsDirectory() ? prefix + inode.getName() : path;
                    if (!inode.getIsOpen()) {
                        return FileStatus.fromInode(entryPath, inode, false);
                    }
                    long length = getKnownLength(inode, earlierLengths);
                    boolean isLowerBound = getExactLength(inode, laterLengths) != length;
                    return FileStatus.fromInode(
                            entryPath, inode.toBuilder().setLength(length).build(), isLowerBound);
                })
                .toList();
        return new ListingPage(entries, page.getHasMore(), page.getIsDirectory());
    }

    private static long getKnownLength(InodeStatus inode, Map<Long, ProvenStatus> lengths) {
        ProvenStatus status = lengths.get(inode.getInodeId());
        return Math.max(inode.getLength(), status == null ? 0 : status.inode().getLength());
    }

    /** Returns -1 if {@code lengths} has no exact length of {@code inode}. */
    private static long getExactLength(InodeStatus inode, Map<Long, ProvenStatus> lengths) {
        ProvenStatus status = lengths.get(inode.getInodeId());
        return status == null || status.isLengthLowerBound()
                ? -1
                : status.inode().getLength();
    }

    /** Fails with {@code NOT_FOUND} if the file has left {@code path}, which then may never have had {@code status}. */
    private CompletableFuture<FileStatus> confirmPath(String path, InodeStatus loggedStatus, ProvenStatus status) {
        var result = CompletableFuture.completedFuture(
                FileStatus.fromInode(path, status.inode(), status.isLengthLowerBound()));
        return status.inode()
                        .equals(loggedStatus.toBuilder()
                                .clearPathChangeTimeMillis()
                                .clearLeaderTimeMillis()
                                .build())
                ? result
                : readerGroups
                        .get()
                        .confirmPath(path, loggedStatus.getInodeId())
                        .thenCompose(isConfirmed -> isConfirmed
                                ? result
                                : CompletableFuture.failedFuture(
                                        LeaseFsException.create(ErrorCode.NOT_FOUND, "%s was replaced", path)));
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
