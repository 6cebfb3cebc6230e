package io.leasefs.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.mount.fuse.ErrnoException;
import io.leasefs.mount.fuse.FuseOperations;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Manifests;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One directory of a cluster as a read-only file system. The kernel caches no name, so each step of a path asks the leader, and
 * everything after the lookup goes by id. It caches no attributes either.
 */
public final class ClusterFileSystem implements FuseOperations {
    /** How long a read that can return known bytes waits to learn whether more follow. */
    private static final Duration OPTIONAL_REFRESH_TIMEOUT = Duration.ofSeconds(1);

    /** The same if the end was unknown at the last attempt, so that a recovery may still be waiting. */
    private static final Duration LOWER_BOUND_REFRESH_TIMEOUT = Duration.ofMillis(200);

    private static final int MAX_IDLE_NODE_COUNT = 50_000;
    private static final int MAX_PREFETCHED_FILE_BYTES = 1 << 20;
    private static final Duration PREFETCHED_FILE_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_CONTENDED_MANIFEST_BYTES = 8 << 20;
    private static final Duration CONTENDED_LOOKUP_TIMEOUT = Duration.ofSeconds(5);
    private static final Path TEMPORARY_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));

    private interface ClientCall<T> {
        T callClient() throws IOException;
    }

    private final LeaseFsClient pathClient;
    private final InodeClient client;
    private final ClusterCapacity capacity;
    private final FilePath rootPath;
    private final long initialRootId;
    private final long cacheLimitBytes;
    private final boolean servesPrefixes;
    private final NodeTable nodes = new NodeTable(MAX_IDLE_NODE_COUNT);
    private final Prefetcher<ByteBuffer> contents = new Prefetcher<>(
            entry -> !entry.isDirectory() && !entry.isOpen() && entry.length() <= MAX_PREFETCHED_FILE_BYTES,
            PREFETCHED_FILE_TIMEOUT,
            fileId -> fetchContent(fileId, MAX_PREFETCHED_FILE_BYTES));
    private final ContendedManifests contendedManifests = new ContendedManifests();
    private final AtomicLong lastHandleId = new AtomicLong();
    private final Map<Long, OpenFile> openFiles = new ConcurrentHashMap<>();
    private final Map<Long, OpenDirectory> openDirectories = new ConcurrentHashMap<>();

    /**
     * Serves whichever directory {@code rootPath} names.
     *
     * @param cacheLimitBytes closed files of up to this length go through the page cache
     * @param servesPrefixes whether a file whose end is unknown ends at its proven length, instead of waiting there
     */
    public ClusterFileSystem(LeaseFsClient client, FilePath rootPath, long cacheLimitBytes, boolean servesPrefixes)
            throws IOException {
        this(client, new InodeClient(client), rootPath, cacheLimitBytes, servesPrefixes);
    }

    @VisibleForTesting
    ClusterFileSystem(
            LeaseFsClient client,
            InodeClient inodeClient,
            FilePath rootPath,
            long cacheLimitBytes,
            boolean servesPrefixes)
            throws IOException {
        FileStatus root = client.getStatus(rootPath.toString());
        if (!root.isDirectory()) {
            throw new IOException(rootPath + " is not a directory");
        }
        this.pathClient = client;
        this.capacity = new ClusterCapacity(client.getAsyncClient());
        this.client = inodeClient;
        this.rootPath = rootPath;
        this.initialRootId = root.inodeId();
        this.servesPrefixes = servesPrefixes;
        this.cacheLimitBytes = cacheLimitBytes;
        // An older leader refuses this request, which must fail the command and not each later lookup.
        this.client.getEntryStatus(root.inodeId(), "");
    }

    @Override
    public Attributes lookUpName(long parentNodeId, String name) throws IOException {
        if (name.getBytes(UTF_8).length > FilePath.MAX_NAME_BYTES) {
            throw new ErrnoException(ErrnoException.ENAMETOOLONG, name);
        }
        long requestNanos = System.nanoTime();
        long directoryId = translateErrors(ErrnoException.ENOENT, () -> getDirectoryId(parentNodeId));
        FileStatus status = translateErrors(ErrnoException.ENOENT, () -> lookUpEntry(directoryId, name));
        if (status.isDirectory()) {
            return createAttributes(NodeTable.toDirectoryNodeId(status.inodeId()), status);
        }
        Node node = nodes.recordLookup(directoryId, status, requestNanos);
        return createAttributes(node.id, node.getStatus());
    }

    @Override
    public void forgetNode(long nodeId, long lookupCount) {
        nodes.forgetLookups(nodeId, lookupCount);
    }

    /** A path is always looked up first, and a descriptor of a closed file keeps its state, so neither needs the cluster here. */
    @Override
    public Attributes getAttributes(long nodeId, KernelFile kernelFile) throws IOException {
        long requestNanos = System.nanoTime();
        if (NodeTable.isDirectoryNode(nodeId)) {
            FileStatus status =
                    translateErrors(ErrnoException.ESTALE, () -> client.getEntryStatus(getDirectoryId(nodeId), ""));
            return createAttributes(nodeId, status);
        }
        Node node = nodes.getNode(nodeId);
        if (node.identity.isGrowing()) {
            long fileId = node.identity.inodeId();
            FileStatus status = translateErrors(
                    ErrnoException.ESTALE,
                    () -> servesPrefixes ? client.getProvenFileStatus(fileId) : client.getFileStatus(fileId));
            node.updateStatus(status, requestNanos);
            return createAttributes(node.id, raiseLengths(node, kernelFile));
        }
        return createAttributes(node.id, node.getStatus());
    }

    @Override
    public void refreshLengths(LongFunction<KernelFile> kernelFilesByNodeId) {
        openFiles.values().stream()
                .map(file -> file.node)
                .distinct()
                .filter(node -> node.identity.isGrowing() && node.isRefreshing.compareAndSet(false, true))
                .forEach(node ->
                        Thread.startVirtualThread(() -> refreshLength(node, kernelFilesByNodeId.apply(node.id))));
    }

    private void refreshLength(Node node, KernelFile kernelFile) {
        long requestNanos = System.nanoTime();
        try {
            node.updateStatus(client.getProvenFileStatus(node.identity.inodeId()), requestNanos);
            raiseLengths(node, kernelFile);
        } catch (IOException _) {
            // The next refresh retries, and a stat or read reports the cause.
        } finally {
            node.isRefreshing.set(false);
        }
    }

    /** The lookup of this open has just found the node, so the open takes effect at that moment, whatever has changed since. */
    @Override
    public FileHandle openFile(long nodeId, KernelFile kernelFile) throws IOException {
        Node node = nodes.getNode(nodeId);
        Node.Identity identity = node.identity;
        OpenFile file = translateErrors(ErrnoException.ESTALE, () -> createOpenFile(node));
        if (!nodes.addHandle(file)) {
            file.closeStream();
            throw NodeTable.createEvictedError(nodeId);
        }
        long handleId = lastHandleId.incrementAndGet();
        openFiles.put(handleId, file);
        if (identity.isGrowing()) {
            // sendfile and splice end at the kernel's length, and do not request it.
            raiseLengths(node, kernelFile);
        }
        return new FileHandle(handleId, !identity.isGrowing() && identity.closedLength() <= cacheLimitBytes);
    }

    @Override
    public void readFile(long handleId, long offset, ByteBuffer target, boolean fillsPageCache) throws IOException {
        OpenFile file = requireNonNull(openFiles.get(handleId));
        Node.Identity identity = file.node.identity;
        if (fillsPageCache && identity.isGrowing()) {
            // The kernel pads the last page with zeros, and a reader that holds it while the length grows gets them as
            // data.
            // After EINVAL from sendfile, programs use read.
            throw new ErrnoException(ErrnoException.EINVAL, "a live file cannot be read through the page cache");
        }
        synchronized (file) {
            long length = identity.isGrowing()
                    ? translateErrors(
                            ErrnoException.ESTALE, () -> resolveLength(file.getStream(), offset, target.remaining()))
                    : identity.closedLength();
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
        nodes.removeHandle(file);
        file.closeStream();
    }

    @Override
    public long openDirectory(long nodeId) throws IOException {
        long directoryId = translateErrors(ErrnoException.ESTALE, () -> getDirectoryId(nodeId));
        long handleId = lastHandleId.incrementAndGet();
        openDirectories.put(
                handleId,
                new OpenDirectory(client, directoryId, entries -> contents.recordListing(directoryId, entries)));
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

    @Override
    public Capacity getCapacity() {
        return capacity.getCapacity();
    }

    private long getDirectoryId(long nodeId) throws IOException {
        if (nodeId != ROOT_NODE_ID) {
            return NodeTable.toDirectoryId(nodeId);
        }
        return rootPath.isRoot()
                ? initialRootId
                : pathClient.getPrefixStatus(rootPath.toString()).inodeId();
    }

    /** Reads a contended manifest too, so that no upload can fail the open that follows. */
    private FileStatus lookUpEntry(long directoryId, String name) throws IOException {
        long missingFileId = 0;
        long startNanos = System.nanoTime();
        while (true) {
            FileStatus status = getProvenEntryStatus(directoryId, name);
            var identity = Node.Identity.fromStatus(status);
            if (status.isDirectory()
                    || status.isOpen()
                    || status.inodeId() == missingFileId
                    || status.length() > MAX_CONTENDED_MANIFEST_BYTES
                    || System.nanoTime() - startNanos > CONTENDED_LOOKUP_TIMEOUT.toNanos()
                    || !contendedManifests.containsName(directoryId, name)) {
                return status;
            }
            try {
                if (contendedManifests.findContent(identity).isEmpty()) {
                    contendedManifests.putContent(identity, fetchContent(status.inodeId(), status.length()));
                }
                return status;
            } catch (NotFoundException _) {
                missingFileId = status.inodeId();
                // The name must not expire while this lookup tries later versions.
                contendedManifests.addName(directoryId, name);
            } catch (LeaseFsException _) {
                // A stat needs no content, and an open reports the cause.
                return status;
            }
        }
    }

    /** Does not wait for a recovery, because an open must serve the proven bytes at once. */
    private FileStatus getProvenEntryStatus(long directoryId, String name) throws IOException {
        while (true) {
            FileStatus status = client.getEntryStatus(directoryId, name);
            if (!status.isOpen()) {
                return status;
            }
            try {
                FileStatus provenStatus = client.getProvenFileStatus(status.inodeId());
                // The file may have reached provenStatus only after a rename.
                if (client.getEntryStatus(directoryId, name).inodeId() == status.inodeId()) {
                    return provenStatus;
                }
            } catch (NotFoundException _) {
                // The file was deleted or renamed after the first answer, and another may have its name.
            }
        }
    }

    /** Passes the length of the node's status to its streams, and to the kernel if it has a descriptor. */
    @CanIgnoreReturnValue
    private FileStatus raiseLengths(Node node, KernelFile kernelFile) {
        FileStatus status = node.getStatus();
        List<LeaseFsInputStream> inputs = List.copyOf(node.openStreams);
        inputs.forEach(input -> client.raiseKnownLength(input, status));
        if (!inputs.isEmpty()) {
            node.kernelLength.raiseLength(status.length(), kernelFile);
        }
        return status;
    }

    /** Returns the length at which a read of a live file ends. Known bytes are served, as a short read, if the end is unknown. */
    private long resolveLength(LeaseFsInputStream input, long offset, int byteCount) throws IOException {
        if (offset >= input.getKnownLength()) {
            if (servesPrefixes) {
                client.refreshProvenLength(input);
            } else {
                input.refreshLength();
            }
        } else if (offset + byteCount > input.getKnownLength()) {
            try {
                client.refreshProvenLength(
                        input, input.isLengthLowerBound() ? LOWER_BOUND_REFRESH_TIMEOUT : OPTIONAL_REFRESH_TIMEOUT);
            } catch (LeaseFsException _) {
                // The next read starts at the known length, and reports the cause.
            }
        }
        return input.getKnownLength();
    }

    /** A manifest is read at its open, because an upload that replaces it does not leave it in the trash. */
    private OpenFile createOpenFile(Node node) throws IOException {
        long fileId = node.identity.inodeId();
        String name = node.getStatus().path();
        Optional<ByteBuffer> prefetchedBytes = contents.takeValue(node.directoryId, fileId);
        if (node.identity.isGrowing() || !Manifests.isManifest(name)) {
            return new OpenFile(node, client.openPrefix(fileId), prefetchedBytes.orElse(ByteBuffer.allocate(0)));
        }
        try {
            long length = node.identity.closedLength();
            Optional<ByteBuffer> knownBytes =
                    contendedManifests.findContent(node.identity).or(() -> prefetchedBytes);
            if (length > MAX_PREFETCHED_FILE_BYTES) {
                FileCopy copy = tryCopyManifest(fileId, length, knownBytes.filter(bytes -> bytes.limit() >= length));
                return copy != null
                        ? new OpenFile(node, copy)
                        : new OpenFile(node, client.openPrefix(fileId), ByteBuffer.allocate(0));
            }
            ByteBuffer firstBytes = knownBytes.isPresent() ? knownBytes.get() : fetchContent(fileId, length);
            boolean isComplete = firstBytes.limit() >= length;
            return new OpenFile(node, isComplete ? null : client.openPrefix(fileId), firstBytes);
        } catch (NotFoundException error) {
            contendedManifests.addName(node.directoryId, name);
            throw error;
        }
    }

    private @Nullable FileCopy tryCopyManifest(long fileId, long length, Optional<ByteBuffer> content)
            throws IOException {
        try (InputStream input =
                content.isPresent() ? new ByteArrayInputStream(content.get().array()) : client.openPrefix(fileId)) {
            return FileCopy.tryCreate(TEMPORARY_DIRECTORY, input, length);
        }
    }

    private ByteBuffer fetchContent(long fileId, long maxBytes) throws IOException {
        try (LeaseFsInputStream input = client.openPrefix(fileId)) {
            var bytes = new byte[(int) Math.min(input.getKnownLength(), maxBytes)];
            input.readFully(0, bytes, 0, bytes.length);
            return ByteBuffer.wrap(bytes);
        }
    }

    private static Attributes createAttributes(long nodeId, FileStatus status) {
        return new Attributes(
                nodeId,
                status.inodeId(),
                status.isDirectory(),
                status.length(),
                status.modificationTimeMillis(),
                status.changeTimeMillis());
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
