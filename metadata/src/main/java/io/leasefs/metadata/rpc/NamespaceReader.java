package io.leasefs.metadata.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.namespace.DirectoryInode;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Inode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.ObjectEditor;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.namespace.Utf8OrderIterator;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.NumberedNames;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.DirectoryPage;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FindNextNameIndex;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.ListDirectory;
import io.leasefs.protocol.wire.ListRefusedCreations;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.OpenChunk;
import io.leasefs.protocol.wire.RefusedCreationPage;
import io.leasefs.protocol.wire.SealedChunk;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.StatEntry;
import io.leasefs.protocol.wire.TokenPage;
import io.leasefs.protocol.wire.TokenRecord;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Iterator;

/** Answers reads from the applied state, each in bounded time. The caller has passed a read barrier. */
final class NamespaceReader {
    private static final int MAX_PAGE_ENTRIES = 1000;
    private static final int MAX_PAGE_CHUNKS = 512;
    private static final int MAX_TOKEN_PAGE_BYTES = 128 << 10;

    /** A page with health ends once it has examined this many chunks. */
    private static final int MAX_HEALTH_CHUNKS = 20_000;

    /** Exceeds one file per second in a period of a day. */
    private static final int MAX_NUMBERED_NAME_COUNT = 100_000;

    private static final int MAX_NESTING_DEPTH = 8;

    /** What a page and its nested pages may still contain and examine. */
    private static final class PageBudget {
        int entryCount;
        int chunkCount = MAX_HEALTH_CHUNKS;

        PageBudget(int entryCount) {
            this.entryCount = entryCount;
        }
    }

    private final MetadataState state;
    private final Namespace namespace;
    private final StorageManager storage;
    private final EditBatcher editBatcher;
    private final long chunkSizeBytes;

    NamespaceReader(MetadataState state, StorageManager storage, EditBatcher editBatcher, long chunkSizeBytes) {
        this.editBatcher = editBatcher;
        this.state = state;
        this.namespace = state.getNamespace();
        this.storage = storage;
        this.chunkSizeBytes = chunkSizeBytes;
    }

    InodeStatus getStatus(String path) throws LeaseFsException {
        Inode inode = namespace.resolvePath(FilePath.parse(path));
        return inode instanceof FileInode file ? describeFileAtPath(file) : describeInode(inode, false);
    }

    InodeStatus getEntryStatus(StatEntry request) throws LeaseFsException {
        DirectoryInode directory = namespace.resolveDirectory(request.getDirectoryId());
        Inode inode = request.getName().isEmpty() ? directory : namespace.findChild(directory, request.getName());
        if (inode == null) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "directory %d has no such entry", directory.id());
        }
        return describeInode(inode, false);
    }

    DirectoryPage listDirectory(ListDirectory request) throws LeaseFsException {
        Inode inode = request.hasDirectoryId()
                ? namespace.resolveDirectory(request.getDirectoryId())
                : namespace.resolvePath(FilePath.parse(request.getPath()));
        DirectoryPage.Builder page = DirectoryPage.newBuilder();
        if (!(inode instanceof DirectoryInode directory)) {
            return page.addEntries(describeInode(inode, request.getIncludeHealth()))
                    .build();
        }
        if (request.getIncludesUsage()) {
            page.setUsage(directory.getUsage().toMessage());
        }
        return fillPage(
                page,
                directory,
                request,
                new PageBudget(limitPageSize(request.getMaxEntryCount(), MAX_PAGE_ENTRIES)),
                0);
    }

    private DirectoryPage fillPage(
            DirectoryPage.Builder page, DirectoryInode directory, ListDirectory request, PageBudget budget, int depth) {
        String startAfterName = depth == 0 ? request.getStartAfterName() : "";
        Iterator<Inode> children = request.getIsUtf8Order()
                ? new Utf8OrderIterator(namespace, directory, startAfterName)
                : Iterators.transform(directory.iterateChildIdsAfter(startAfterName), namespace::getInode);
        while (children.hasNext() && budget.entryCount > 0 && budget.chunkCount > 0) {
            Inode child = children.next();
            InodeStatus entry = describeInode(child, request.getIncludeHealth());
            budget.entryCount--;
            budget.chunkCount -= entry.getHealth().getChunkCount();
            if (child instanceof DirectoryInode subdirectory && request.getIncludesUsage()) {
                entry = entry.toBuilder()
                        .setUsage(subdirectory.getUsage().toMessage())
                        .build();
            }
            // The length of an open file needs its chunk servers, and then a second request for its page.
            if (child instanceof DirectoryInode subdirectory
                    && request.getNestsSubdirectories()
                    && depth < MAX_NESTING_DEPTH
                    && !subdirectory.getUsage().hasOpenFile()
                    && subdirectory.getUsage().getFileCount() <= budget.entryCount) {
                DirectoryPage nestedPage =
                        fillPage(DirectoryPage.newBuilder(), subdirectory, request, budget, depth + 1);
                entry = nestedPage.getHasMore()
                        ? entry
                        : entry.toBuilder().setChildren(nestedPage).build();
            }
            page.addEntries(entry);
        }
        if (directory.attributes().getIsMarker()) {
            page.setMarker(describeInode(directory, false));
        }
        return page.setIsDirectory(true).setHasMore(children.hasNext()).build();
    }

    int findNextNameIndex(FindNextNameIndex request) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        if (path.isRoot()
                || !(namespace.findPath(path.getPrefix(path.names().size() - 1)) instanceof DirectoryInode directory)) {
            return 0;
        }
        var names = NumberedNames.splitPath(path.getName(), request.getSuffix());
        int lastIndex = namespace.findChild(directory, names.formatName(0)) == null ? -1 : 0;
        String prefix = names.stem() + "_";
        LongIterator childIds = directory.iterateChildIdsAfter(prefix);
        for (int count = 0; count < MAX_NUMBERED_NAME_COUNT && childIds.hasNext(); count++) {
            String name = namespace.getInode(childIds.nextLong()).name();
            if (!name.startsWith(prefix)) {
                break;
            }
            lastIndex = Math.max(lastIndex, names.parseIndex(name));
        }
        return lastIndex + 1;
    }

    ChunkList listChunks(ListChunks request) throws LeaseFsException {
        FileInode file = resolveFile(request);
        SealedExtents extents = file.extents();
        ChunkList.Builder list = ChunkList.newBuilder()
                .setStatus(request.hasFileId() ? describeInode(file, false) : describeFileAtPath(file))
                .setSealedLength(extents.getLength());
        if (request.getLengthEpoch() != 0) {
            list.setLengthAtEpoch(extents.getLengthAtEpoch(request.getLengthEpoch()));
        }
        int maxChunkCount = limitPageSize(request.getMaxChunkCount(), MAX_PAGE_CHUNKS);
        long offset = Math.max(0, request.getOffset());
        while (offset < extents.getLength() && list.getSealedChunksCount() < maxChunkCount) {
            int chunkIndex = extents.findChunk(offset);
            offset = extents.getEndOffset(chunkIndex);
            list.addSealedChunks(SealedChunk.newBuilder()
                    .setChunkIndex(chunkIndex)
                    .setVersion(extents.getVersion(chunkIndex))
                    .setStartOffset(extents.getStartOffset(chunkIndex))
                    .setEndOffset(offset)
                    .addAllLocations(storage.getLocationReader().getLocations(file, chunkIndex))
                    .addAllPartialReplicas(storage.getLocationReader().listPartialReplicas(file, chunkIndex)));
        }
        if (file.isSalvaging()) {
            long startOffset = offset;
            storage.getLeader().listLostSealedChunks(file).stream()
                    .filter(chunk -> chunk.getEndOffset() > startOffset)
                    .limit(maxChunkCount - list.getSealedChunksCount())
                    .forEach(chunk -> list.addSealedChunks(chunk).setSealedLength(chunk.getEndOffset()));
        }
        file.getOpenChunks().forEach(chunk -> list.addOpenChunks(describeOpenChunk(file, chunk)));
        return list.build();
    }

    RefusedCreationPage listRefusedCreations(ListRefusedCreations request) throws LeaseFsException {
        return namespace.getRefusedCreations().listPaths(request);
    }

    TokenPage listTokens(String startAfterName) {
        Iterator<TokenRecord> tokens =
                state.getTokens().listTokens(startAfterName).iterator();
        TokenPage.Builder page = TokenPage.newBuilder();
        int pageBytes = 0;
        while (tokens.hasNext() && pageBytes < MAX_TOKEN_PAGE_BYTES) {
            TokenRecord token = tokens.next();
            page.addTokens(token);
            pageBytes += token.getSerializedSize();
        }
        return page.setHasMore(tokens.hasNext()).build();
    }

    private FileInode resolveFile(ListChunks request) throws LeaseFsException {
        FileInode file = request.hasFileId()
                ? namespace.findLiveFile(request.getFileId())
                : namespace.resolveFile(FilePath.parse(request.getPath()));
        if (file == null && request.getAcceptsReplaced()) {
            file = namespace.findReplacedFile(request.getFileId());
        }
        if (file == null) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "file %d was deleted", request.getFileId());
        }
        return file;
    }

    private OpenChunk describeOpenChunk(FileInode file, AddChunk chunk) {
        OpenChunk.Builder openChunk = OpenChunk.newBuilder()
                .setChunkIndex(chunk.getChunkIndex())
                .setPipelineId(chunk.getPipelineId())
                .setVersion(getOpenChunkVersion(file));
        for (long storageId : chunk.getMemberStorageIdsList()) {
            ChunkServerRecord server = state.getChunkServers().findServer(storageId);
            openChunk.addMembers(ServerEndpoint.newBuilder()
                    .setStorageId(storageId)
                    .setIpAddress(storage.findIpAddress(storageId))
                    .setFailureDomain(server == null ? "" : server.getFailureDomain())
                    .setAddress(server == null ? "" : server.getAddress()));
        }
        return openChunk.build();
    }

    /**
     * Returns a version of the lease that wrote the open chunks, because a lost log may have given their ids to another lease.
     * A log before version 7 has only that lease's generation. A restore skips the generations of earlier restores.
     */
    private long getOpenChunkVersion(FileInode file) {
        if (!file.isRecovering()) {
            return file.epoch();
        }
        if (!file.isSalvaging()) {
            return file.epoch() - 1;
        }
        long interruptedEpoch = requireNonNull(file.lease()).interruptedEpoch();
        return interruptedEpoch != 0
                ? interruptedEpoch
                : ChunkVersion.getFirst(state.getIdAllocator().getPreviousGeneration() + 1)
                                .value()
                        - 1;
    }

    private InodeStatus describeFileAtPath(FileInode file) {
        InodeStatus.Builder status = describeInode(file, false).toBuilder();
        ObjectAttributes attributes = ObjectEditor.findAttributes(file);
        if (attributes != null) {
            status.setObjectAttributes(attributes);
        }
        return status.setPathChangeTimeMillis(namespace.getPathChangeTimeMillis(file))
                .setLeaderTimeMillis(editBatcher.getUnappliedTimeMillis())
                .build();
    }

    private InodeStatus describeInode(Inode inode, boolean includeHealth) {
        InodeStatus.Builder status = InodeStatus.newBuilder()
                .setInodeId(inode.id())
                .setName(inode.name())
                .setModificationTimeMillis(state.getGrowingFiles().getModificationTimeMillis(inode));
        if (!(inode instanceof FileInode file)) {
            return status.setIsDirectory(true)
                    .setLinkChangeTimeMillis(
                            inode instanceof DirectoryInode directory ? directory.changeTimeMillis() : 0)
                    .build();
        }
        if (includeHealth) {
            status.setHealth(storage.getLocationReader().computeHealth(file));
        }
        return status.setLength(file.flushPoint())
                .setIsOpen(file.isOpen())
                .setIsRecovering(file.isRecovering())
                .setIsEndUnproven(file.isEndUnproven())
                .setEpoch(file.epoch())
                .setLinkChangeTimeMillis(file.changeTimeMillis())
                .setChunkCount(file.chunkCount())
                .setChunkSizeBytes(chunkSizeBytes)
                .build();
    }

    private static int limitPageSize(int requestedCount, int maxCount) {
        return requestedCount <= 0 ? maxCount : Math.min(requestedCount, maxCount);
    }
}
