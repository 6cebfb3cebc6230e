package io.leasefs.client;

import static com.google.common.base.Preconditions.checkArgument;
import static io.leasefs.client.BlockingCalls.waitForResult;

import io.leasefs.client.read.PathTimes;
import io.leasefs.client.read.ReaderGroup;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.DirectoryPage;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.FeedDirectoryPage;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.ListDirectory;
import io.leasefs.protocol.wire.ListFeedDirectories;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SealedChunk;
import io.leasefs.protocol.wire.StatEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * The blocking operations behind the mount, which addresses files and directories by id. A file that another has replaced
 * stays readable while it is in the trash. The path of each returned status is only the name of its entry.
 */
public class InodeClient {
    private final AsyncClient client;

    public InodeClient(LeaseFsClient client) {
        this.client = client.getAsyncClient();
    }

    /** Returns an entry of a directory, or the directory itself for an empty name. An open file's length is a lower bound. */
    public FileStatus getEntryStatus(long directoryId, String name) throws IOException {
        StatEntry.Builder entry =
                StatEntry.newBuilder().setDirectoryId(directoryId).setName(name);
        return createLoggedStatus(
                callLeader(MetadataRequest.newBuilder().setStatEntry(entry)).getStatus());
    }

    /** Returns the entries that follow {@code startAfterName}. The lengths of open files are lower bounds. */
    public ListingPage listDirectoryPage(long directoryId, String startAfterName) throws IOException {
        ListDirectory.Builder request =
                ListDirectory.newBuilder().setDirectoryId(directoryId).setStartAfterName(startAfterName);
        DirectoryPage page =
                callLeader(MetadataRequest.newBuilder().setList(request)).getListing();
        return new ListingPage(
                page.getEntriesList().stream()
                        .map(InodeClient::createLoggedStatus)
                        .toList(),
                page.getHasMore(),
                true);
    }

    /**
     * Like {@link LeaseFsClient#listDirectoryPage}, also in the paths of its entries, but asks only the leader. The lengths of
     * open files are lower bounds.
     */
    public ListingPage listLoggedPage(String path, String startAfterName, int maxEntryCount) throws IOException {
        return waitForResult(client.listLoggedPage(path, startAfterName, maxEntryCount, false));
    }

    /** Like {@link #listLoggedPage}, with the names in {@link io.leasefs.protocol.Utf8Order}. */
    public ListingPage listLoggedPageInUtf8Order(String path, String startAfterName, int maxEntryCount)
            throws IOException {
        return waitForResult(client.listLoggedPage(path, startAfterName, maxEntryCount, true));
    }

    public FeedDirectoryPage listFeedDirectories(ListFeedDirectories request) throws IOException {
        return callLeader(MetadataRequest.newBuilder().setListFeedDirectories(request))
                .getFeedDirectoryPage();
    }

    /** Asks the leader. The change time is {@link Long#MAX_VALUE} if {@code path} names another file than {@code fileId}. */
    public PathTimes readPathTimes(String path, long fileId) throws IOException {
        InodeStatus status =
                callLeader(MetadataRequest.newBuilder().setStatPath(path)).getStatus();
        return status.getInodeId() == fileId ? PathTimes.fromStatus(status) : new PathTimes(Long.MAX_VALUE, 0);
    }

    /** Returns the times at the open of {@code input}, which are unknown unless it was opened by its path. */
    public PathTimes getPathTimes(LeaseFsInputStream input) {
        return input.getReader().getPathTimes();
    }

    /** Returns the {@link FileStatus#writerEpoch} that belongs to the known length of {@code input}. */
    public long getWriterEpoch(LeaseFsInputStream input) {
        return input.getReader().getWriterEpoch();
    }

    /**
     * Returns whether the first {@code length} bytes of a file are provably those that it had at {@code writerEpoch}. That
     * epoch must be one of this log, and no later lease may have written one of the bytes. A recovery gives its chunks the next epoch.
     */
    public boolean isPrefixUnchanged(long fileId, long writerEpoch, long length) throws IOException {
        ListChunks.Builder request = ListChunks.newBuilder()
                .setFileId(fileId)
                .setOffset(Math.max(0, length - 1))
                .setMaxChunkCount(2)
                .setIsStatusOnly(true);
        ChunkList list =
                callLeader(MetadataRequest.newBuilder().setListChunks(request)).getChunkList();
        // The first is the epoch of the last byte, which is the present one if that byte is in an open chunk.
        long[] epochs = LongStream.concat(
                        list.getSealedChunksList().stream().mapToLong(SealedChunk::getVersion),
                        LongStream.of(
                                ChunkVersion.getWriterEpoch(list.getStatus()).value()))
                .toArray();
        return epochs[0] - 1 <= writerEpoch
                && LongStream.of(epochs)
                        .anyMatch(epoch -> ChunkVersion.of(epoch).mayBeOfLease(ChunkVersion.of(writerEpoch)));
    }

    /** Completes once a leader has answered. Cancelling the result stops its retries. */
    public CompletableFuture<MetadataResponse> pingLeader() {
        return client.getMetadata().callLeader(MetadataRequest.newBuilder().setPing(Empty.getDefaultInstance()));
    }

    /** Returns the status of a file with its visible length. */
    public FileStatus getFileStatus(long fileId) throws IOException {
        ReaderGroup group = pickReaderGroup();
        InodeStatus inode = waitForResult(group.resolveStatus(fileId, group.getOperationTimeout()));
        return FileStatus.fromInode(inode.getName(), inode, false);
    }

    /** Like {@link #getFileStatus}, but returns a lower bound if the chunk servers prove no more within a second. */
    public FileStatus getProvenFileStatus(long fileId) throws IOException {
        ReaderGroup.ProvenStatus status = waitForResult(pickReaderGroup().resolveProvenStatus(fileId));
        return FileStatus.fromInode(status.inode().getName(), status.inode(), status.isLengthLowerBound());
    }

    /** Like {@link LeaseFsClient#openPrefix}. */
    public LeaseFsInputStream openPrefix(long fileId) throws IOException {
        return new LeaseFsInputStream(waitForResult(pickReaderGroup().openReader(fileId, true)), true);
    }

    /** Like {@link LeaseFsInputStream#refreshLength}, but accepts a lower bound as {@link #getProvenFileStatus} does. */
    public void refreshProvenLength(LeaseFsInputStream input) throws IOException {
        refreshProvenLength(input, pickReaderGroup().getOperationTimeout());
    }

    /** Like the method above, but fails after {@code timeout}. */
    public void refreshProvenLength(LeaseFsInputStream input, Duration timeout) throws IOException {
        waitForResult(input.getReader().refreshProvenLength(timeout));
    }

    /** Extends the known length of {@code input} to the length in a status of its file. */
    public void raiseKnownLength(LeaseFsInputStream input, FileStatus status) {
        checkArgument(status.inodeId() == input.getFileId(), "status is not that of file %s", input.getFileId());
        input.getReader().raiseLength(status.length());
    }

    private ReaderGroup pickReaderGroup() {
        return client.pickReaderGroup().withReplacedFiles();
    }

    private MetadataResponse callLeader(MetadataRequest.Builder request) throws IOException {
        return waitForResult(client.getMetadata().callLeader(request));
    }

    private static FileStatus createLoggedStatus(InodeStatus inode) {
        return FileStatus.fromInode(inode.getName(), inode, inode.getIsOpen());
    }
}
