package io.leasefs.client;

import static io.leasefs.client.BlockingCalls.waitForResult;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.HoldPage;
import io.leasefs.protocol.wire.RedeemedAccess;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.RetentionStatus;
import io.leasefs.protocol.wire.S3Credentials;
import io.leasefs.protocol.wire.S3Signature;
import io.leasefs.protocol.wire.TokenRecord;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.protocol.wire.TrashPage;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe, blocking client of one cluster. One instance serves any number of files.
 *
 * <p>Calls retry through a failover, and an edit takes effect at most once. They fail with a {@link
 * io.leasefs.protocol.error.LeaseFsException}, or with an {@link java.io.InterruptedIOException} if the thread is
 * interrupted; an interrupted edit may still take effect.
 */
public final class LeaseFsClient implements Closeable {
    private final EventLoopPool loops;
    private final SocketNetwork network;
    private final AsyncClient client;
    private boolean ownsOpenResources;

    private LeaseFsClient(ClientConfig config) {
        this.loops = new EventLoopPool(BlockingCalls.IO_THREAD_NAME, 1 + config.ioThreadCount());
        this.network = config.createNetwork();
        List<EventLoop> eventLoops = loops.getLoops();
        this.client = new AsyncClient(
                eventLoops.get(0),
                eventLoops.subList(1, eventLoops.size()),
                network,
                PooledByteBufAllocator.DEFAULT,
                config);
        this.ownsOpenResources = true;
    }

    private LeaseFsClient(LeaseFsClient parent, Token token) {
        this.loops = parent.loops;
        this.network = parent.network;
        this.client = parent.client.withToken(token);
    }

    /** Returns a client that connects on first use, or within 15 s. */
    public static LeaseFsClient connect(ClientConfig config) {
        return new LeaseFsClient(config);
    }

    /**
     * Returns a view of this client that acts with {@code token} alone. It costs a few small objects and no I/O, shares
     * this client's threads, connections and memory limits, and ends with this client. Closing it has no effect.
     */
    public LeaseFsClient withToken(Token token) {
        return new LeaseFsClient(this, token);
    }

    /** Returns the non-blocking view of this client, which shares its session and connections. */
    public AsyncClient getAsyncClient() {
        return client;
    }

    /** Returns the operations on the cameras that the cluster records. */
    public IngestClient getIngestClient() {
        return new IngestClient(client);
    }

    /** Returns the conditional and resumable operations, for servers that write on behalf of remote clients. */
    public UploadClient getUploadClient() {
        return new UploadClient(client);
    }

    /** Creates a file that must not exist, in a directory that must. */
    public LeaseFsOutputStream createFile(String path) throws IOException {
        return createFile(path, CreateOptions.DEFAULT);
    }

    public LeaseFsOutputStream createFile(String path, CreateOptions options) throws IOException {
        return new LeaseFsOutputStream(waitForResult(client.createFile(path, options)));
    }

    /** Opens a closed file for writing at its end. An open one fails with a {@code LeaseHeldException}. */
    public LeaseFsOutputStream appendFile(String path) throws IOException {
        return new LeaseFsOutputStream(waitForResult(client.appendFile(path)));
    }

    /** Opens a file for reading. The stream covers every flush that completed before this call. */
    public LeaseFsInputStream openFile(String path) throws IOException {
        return new LeaseFsInputStream(waitForResult(client.openPrefix(path)), false);
    }

    /**
     * Opens the part of a file that is proven to be visible, without waiting for a lease recovery or a silent server. If
     * flushed bytes may follow it, {@link LeaseFsInputStream#isLengthLowerBound} is true.
     */
    public LeaseFsInputStream openPrefix(String path) throws IOException {
        return new LeaseFsInputStream(waitForResult(client.openPrefix(path)), true);
    }

    /** Like {@link #getStatus}, but returns a length that is marked as a lower bound instead of waiting long for it. */
    public FileStatus getPrefixStatus(String path) throws IOException {
        return waitForResult(client.getPrefixStatus(path));
    }

    /** Returns the status of a path. The length of an open file is its visible length. */
    public FileStatus getStatus(String path) throws IOException {
        return waitForResult(client.getStatus(path));
    }

    /** Returns all entries of a directory in ascending name order, or the file at {@code path}. */
    public List<FileStatus> listDirectory(String path) throws IOException {
        return waitForResult(client.listDirectory(path));
    }

    /**
     * Returns one page of a directory.
     *
     * @param startAfterName the empty string for the first page
     * @param maxEntryCount 0 for the server's limit
     */
    public ListingPage listDirectoryPage(String path, String startAfterName, int maxEntryCount, boolean includeHealth)
            throws IOException {
        return waitForResult(client.listDirectoryPage(path, startAfterName, maxEntryCount, includeHealth));
    }

    /** Creates a directory. With {@code createParents}, also its ancestors, and an existing directory is no error. */
    public void createDirectory(String path, boolean createParents) throws IOException {
        waitForResult(client.createDirectory(path, createParents));
    }

    /** Renames atomically. {@code targetPath} is the full new path. Open streams are not disturbed. */
    public void renamePath(String sourcePath, String targetPath, boolean overwrite) throws IOException {
        waitForResult(client.renamePath(sourcePath, targetPath, overwrite));
    }

    /** Moves a file or directory to the trash, and revokes the leases of its files. */
    public void deletePath(String path, boolean recursive) throws IOException {
        waitForResult(client.deletePath(path, recursive));
    }

    /** Deletes a file or directory without the trash, so that it cannot be restored. */
    public void deletePathPermanently(String path, boolean recursive) throws IOException {
        waitForResult(client.deletePathPermanently(path, recursive));
    }

    /**
     * Returns one page of the trash entries whose original path is {@code path} or lies below it, by path and age.
     *
     * @param startAfterEntry the last entry of the previous page, or null for the first page
     */
    public TrashPage listTrashPage(String path, @Nullable TrashEntryStatus startAfterEntry) throws IOException {
        return waitForResult(client.listTrashPage(path, startAfterEntry));
    }

    /** Restores the most recent deletion of {@code path}, which must be free. Creates missing parents. */
    public void restorePath(String path) throws IOException {
        restorePath(path, 0, path);
    }

    /** Restores the deletion of {@code path} with this entry id, or the most recent one for 0, to {@code targetPath}. */
    public void restorePath(String path, long entryId, String targetPath) throws IOException {
        waitForResult(client.restorePath(path, entryId, targetPath));
    }

    /** Purges the trash entries at or below {@code path} in steps, and returns their number. */
    public long emptyTrash(String path) throws IOException {
        return waitForResult(client.emptyTrash(path));
    }

    /** Sets one of the {@link RetentionPolicies} for the existing and future files below a directory. */
    public void setRetention(String path, RetentionPolicy policy) throws IOException {
        waitForResult(client.setRetention(path, policy));
    }

    /** Returns the policy that applies to a path: its own, or that of its nearest ancestor with one. */
    public RetentionStatus getRetention(String path) throws IOException {
        return waitForResult(client.getRetention(path));
    }

    /** Sets the time that a status shows, until the path next changes. It has no effect on retention. */
    public void setModificationTime(String path, long timeMillis) throws IOException {
        waitForResult(client.setModificationTime(path, timeMillis));
    }

    /** Keeps a file, or all that is or will be below a directory, from being deleted, replaced, moved, reopened or expired. */
    public void placeHold(String path, String reason) throws IOException {
        waitForResult(client.placeHold(path, reason));
    }

    /** Lifts the legal hold of exactly this path. */
    public void liftHold(String path) throws IOException {
        waitForResult(client.liftHold(path));
    }

    /** Returns one page of the legal holds. {@code startAfterInodeId} is 0 for the first page. */
    public HoldPage listHoldPage(long startAfterInodeId) throws IOException {
        return waitForResult(client.listHoldPage(startAfterInodeId));
    }

    /** Returns URL-safe text that permits reading at and below {@code path}, until it expires or this token is revoked. */
    public String createReadLink(String path, Duration validity) throws IOException {
        return waitForResult(client.createReadLink(path, validity));
    }

    /**
     * Returns a token for {@link #withToken} that lists and opens {@code path} for five minutes. A file that it opens at
     * {@code path} can be read for a day. The call itself needs no token.
     */
    public Token redeemReadLink(String link, String path) throws IOException {
        return waitForResult(client.redeemReadLink(link, path));
    }

    /** Returns the keys with which an S3 client reads what this token may read. */
    public S3Credentials getS3Credentials() throws IOException {
        return waitForResult(client.getS3Credentials());
    }

    /** Like {@link #redeemReadLink}, for the one object or listing that an S3 request names. */
    public RedeemedAccess redeemS3Signature(S3Signature signature) throws IOException {
        return waitForResult(client.redeemS3Signature(signature));
    }

    /** Revokes the lease of a file, if it has one, and returns whether the file has already been closed. */
    public boolean startLeaseRecovery(String path) throws IOException {
        return waitForResult(client.startLeaseRecovery(path));
    }

    /** Revokes the lease of a file, if it has one, waits until the file is closed, and returns its length. */
    public long recoverLease(String path) throws IOException {
        return waitForResult(client.recoverLease(path));
    }

    /** Returns the chunks that hold the visible bytes of the range, in offset order. */
    public List<ChunkLocation> getChunkLocations(String path, long offset, long length) throws IOException {
        return waitForResult(client.getChunkLocations(path, offset, length));
    }

    /** Returns the leader's view of the cluster. */
    public ClusterStatus getClusterStatus() throws IOException {
        return waitForResult(client.getClusterStatus());
    }

    /** Returns the view of the metadata server at {@code address}, which needs no leader. Not retried. */
    public ClusterStatus getServerStatus(String address) throws IOException {
        return waitForResult(client.getServerStatus(address));
    }

    /** Runs an operator's command at the leader. */
    public void runAdminCommand(AdminRequest command) throws IOException {
        waitForResult(client.runAdminCommand(command));
    }

    /** Runs an operator's command at the metadata server at {@code address}. Not retried. */
    public void runAdminCommand(String address, AdminRequest command) throws IOException {
        waitForResult(client.runAdminCommand(address, command));
    }

    /** Creates a token for the paths at and below {@code pathPrefixes}. The cluster stores only its hash. */
    public Token createToken(String name, Set<Permission> permissions, List<String> pathPrefixes) throws IOException {
        return waitForResult(client.createToken(name, permissions, pathPrefixes));
    }

    /** Returns all tokens except the root token, in name order. */
    public List<TokenRecord> listTokens() throws IOException {
        return waitForResult(client.listTokens());
    }

    /** Deletes a token and revokes its leases. */
    public void revokeToken(String name) throws IOException {
        waitForResult(client.revokeToken(name));
    }

    /**
     * Closes the client, within about 8 s even if no server responds. Streams that are still open are aborted, not
     * flushed, so their files close at a flush point.
     */
    @Override
    public synchronized void close() {
        BlockingCalls.checkNotIoThread();
        if (ownsOpenResources) {
            ownsOpenResources = false;
            client.close().join();
            network.close();
            loops.close();
        }
    }
}
