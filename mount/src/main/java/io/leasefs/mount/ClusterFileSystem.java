package io.leasefs.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.mount.fuse.ErrnoException;
import io.leasefs.mount.fuse.FuseOperations;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One directory of a cluster as a read-only file system. The kernel caches the names and attributes of directories
 * and closed files for a second, but every open checks that the path still names its node. A live file has no cache.
 */
public final class ClusterFileSystem implements FuseOperations {
    private static final Duration CACHE_TIMEOUT = Duration.ofSeconds(1);

    private static final int MAX_PREFETCHED_FILE_BYTES = 1 << 20;
    private static final Duration PREFETCHED_FILE_TIMEOUT = Duration.ofSeconds(30);

    /** A status, and the {@link System#nanoTime} before it was requested. */
    private record TimedStatus(FileStatus status, long requestNanos) {
        Duration getAge() {
            return Duration.ofNanos(System.nanoTime() - requestNanos);
        }
    }

    private record FileContent(long fileId, ByteBuffer firstBytes) {}

    private interface ClientCall<T> {
        T callClient() throws IOException;
    }

    private final LeaseFsClient client;
    private final long cacheLimitBytes;
    private final boolean servesPrefixes;
    private final NodeTable nodes;
    private final Prefetcher<TimedStatus> statuses =
            new Prefetcher<>(entry -> !entry.isOpen(), CACHE_TIMEOUT, this::fetchStatus);
    private final Prefetcher<FileContent> contents = new Prefetcher<>(
            entry -> !entry.isDirectory() && !entry.isOpen() && entry.length() <= MAX_PREFETCHED_FILE_BYTES,
            PREFETCHED_FILE_TIMEOUT,
            this::fetchContent);
    private final AtomicLong lastHandleId = new AtomicLong();
    private final Map<Long, OpenFile> openFiles = new ConcurrentHashMap<>();
    private final Map<Long, OpenDirectory> openDirectories = new ConcurrentHashMap<>();

    /**
     * Serves the directory {@code rootPath}.
     *
     * @param cacheLimitBytes closed files of up to this length go through the page cache
     * @param servesPrefixes whether a file whose end is unknown ends at its proven length, instead of waiting there
     */
    public ClusterFileSystem(LeaseFsClient client, FilePath rootPath, long cacheLimitBytes, boolean servesPrefixes)
            throws IOException {
        FileStatus root = client.getStatus(rootPath.toString());
        if (!root.isDirectory()) {
            throw new IOException(rootPath + " is not a directory");
        }
        this.client = client;
        this.servesPrefixes = servesPrefixes;
        this.cacheLimitBytes = cacheLimitBytes;
        this.nodes = new NodeTable(root);
    }

    @Override
    public Attributes lookUpName(long parentNodeId, String name) throws IOException {
        String path = nodes.getNode(parentNodeId).getChildPath(name);
        if (name.getBytes(UTF_8).length > FilePath.MAX_NAME_BYTES) {
            throw new ErrnoException(ErrnoException.ENAMETOOLONG, path);
        }
        // The kernel does not cache the length of a live file, so no program sees a lower bound from here.
        TimedStatus prefetched = statuses.takeValue(path).orElse(null);
        if (prefetched != null && !prefetched.status().isOpen()) {
            return createAttributes(
                    nodes.recordLookup(prefetched.status()), prefetched.status().length(), prefetched.getAge());
        }
        FileStatus status = translateErrors(ErrnoException.ENOENT, () -> client.getPrefixStatus(path));
        return createAttributes(nodes.recordLookup(status), status.length());
    }

    @Override
    public void forgetNode(long nodeId, long lookupCount) {
        nodes.forgetLookups(nodeId, lookupCount);
    }

    /** A name's own timeout makes the kernel look it up again, so only a live file needs the cluster here. */
    @Override
    public Attributes getAttributes(long nodeId) throws IOException {
        Node node = nodes.getNode(nodeId);
        if (!node.identity.isGrowing()) {
            return createAttributes(node, node.status.length());
        }
        // A stream finds its file after a rename too.
        for (LeaseFsInputStream input : node.openStreams) {
            synchronized (input) {
                if (node.openStreams.contains(input)) {
                    return createAttributes(node, refreshLength(input));
                }
            }
        }
        String path = node.status.path();
        FileStatus status = translateErrors(
                ErrnoException.ESTALE, () -> servesPrefixes ? client.getPrefixStatus(path) : client.getStatus(path));
        if (status.inodeId() != node.identity.inodeId()) {
            throw new ErrnoException(ErrnoException.ESTALE, status.path());
        }
        return createAttributes(node, status.length());
    }

    @Override
    public FileHandle openFile(long nodeId) throws IOException {
        Node node = nodes.getNode(nodeId);
        String path = node.status.path();
        // After ESTALE the kernel looks the name up once more, and must then get its current node.
        statuses.discardValue(path);
        Optional<FileContent> content = contents.takeValue(path);
        LeaseFsInputStream input = translateErrors(ErrnoException.ESTALE, () -> client.openFile(path));
        Node.Identity identity = node.identity;
        boolean hasChanged =
                !identity.isGrowing() && (input.isFileOpen() || input.getKnownLength() != identity.closedLength());
        if (input.getFileId() != identity.inodeId() || hasChanged) {
            input.close();
            throw new ErrnoException(ErrnoException.ESTALE, node.status.path());
        }
        ByteBuffer firstBytes = content.filter(value -> value.fileId() == input.getFileId())
                .map(FileContent::firstBytes)
                .orElse(ByteBuffer.allocate(0));
        long handleId = lastHandleId.incrementAndGet();
        node.openStreams.add(input);
        openFiles.put(handleId, new OpenFile(node, input, firstBytes));
        return new FileHandle(handleId, !identity.isGrowing() && identity.closedLength() <= cacheLimitBytes);
    }

    @Override
    public void readFile(long handleId, long offset, ByteBuffer target) throws IOException {
        OpenFile file = requireNonNull(openFiles.get(handleId));
        LeaseFsInputStream input = file.input;
        synchronized (input) {
            // Proven bytes are returned at once, as a short read, while the end of the file is unknown.
            long neededEndOffset = offset + (input.isLengthLowerBound() ? 1 : target.remaining());
            boolean mayHaveMore = file.node.identity.isGrowing() && neededEndOffset > input.getKnownLength();
            long length = mayHaveMore ? refreshLength(input) : input.getKnownLength();
            if (offset < length) {
                target.limit((int) Math.min(target.limit(), length - offset));
                translateErrors(ErrnoException.ESTALE, () -> {
                    file.readBytes(offset, target);
                    return target;
                });
            }
        }
    }

    @Override
    public void closeFile(long handleId) {
        OpenFile file = requireNonNull(openFiles.remove(handleId));
        synchronized (file.input) {
            file.node.openStreams.remove(file.input);
            file.input.close();
        }
    }

    @Override
    public long openDirectory(long nodeId) {
        FileStatus directory = nodes.getNode(nodeId).status;
        long handleId = lastHandleId.incrementAndGet();
        openDirectories.put(handleId, new OpenDirectory(client, directory, entries -> {
            statuses.recordListing(directory.path(), entries);
            contents.recordListing(directory.path(), entries);
        }));
        return handleId;
    }

    @Override
    public @Nullable DirectoryEntry getDirectoryEntry(long handleId, long index) throws IOException {
        OpenDirectory directory = requireNonNull(openDirectories.get(handleId));
        // The C library would take ENOENT for the end of the listing.
        return translateErrors(ErrnoException.ESTALE, () -> Optional.ofNullable(directory.getEntry(index)))
                .orElse(null);
    }

    @Override
    public void closeDirectory(long handleId) {
        openDirectories.remove(handleId);
    }

    /** A deleted file may have had more bytes than the stream knows of, so its known length is no answer. */
    private long refreshLength(LeaseFsInputStream input) throws IOException {
        return servesPrefixes && input.isLengthLowerBound()
                ? input.getKnownLength()
                : translateErrors(ErrnoException.ESTALE, input::refreshLength);
    }

    private TimedStatus fetchStatus(String path) throws IOException {
        long requestNanos = System.nanoTime();
        return new TimedStatus(client.getPrefixStatus(path), requestNanos);
    }

    private FileContent fetchContent(String path) throws IOException {
        try (LeaseFsInputStream input = client.openPrefix(path)) {
            var bytes = new byte[(int) Math.min(input.getKnownLength(), MAX_PREFETCHED_FILE_BYTES)];
            input.readFully(0, bytes, 0, bytes.length);
            return new FileContent(input.getFileId(), ByteBuffer.wrap(bytes));
        }
    }

    private static Attributes createAttributes(Node node, long length) {
        return createAttributes(node, length, Duration.ZERO);
    }

    private static Attributes createAttributes(Node node, long length, Duration statusAge) {
        FileStatus status = node.status;
        Duration cacheTimeout = node.identity.isGrowing()
                ? Duration.ZERO
                : Comparators.max(Duration.ZERO, CACHE_TIMEOUT.minus(statusAge));
        return new Attributes(
                node.id, status.inodeId(), status.isDirectory(), length, status.modificationTimeMillis(), cacheTimeout);
    }

    /** @param absentErrno the errno for a path that no longer names, or never named, what the call expects */
    private static <T> T translateErrors(int absentErrno, ClientCall<T> call) throws IOException {
        try {
            return call.callClient();
        } catch (LeaseFsException error) {
            int errno = switch (error.getCode()) {
                // An invalid path cannot exist.
                case NOT_FOUND, NOT_DIRECTORY, IS_DIRECTORY, INVALID_ARGUMENT -> absentErrno;
                case PERMISSION_DENIED, UNAUTHENTICATED -> ErrnoException.EACCES;
                default -> throw error;
            };
            throw new ErrnoException(errno, String.valueOf(error.getMessage()));
        }
    }
}
