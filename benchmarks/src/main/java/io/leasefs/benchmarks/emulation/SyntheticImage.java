package io.leasefs.benchmarks.emulation;

import static io.leasefs.benchmarks.emulation.SyntheticNamespace.CHUNKS_PER_FILE;
import static io.leasefs.benchmarks.emulation.SyntheticNamespace.DELETED_FILE_COUNT;
import static io.leasefs.benchmarks.emulation.SyntheticNamespace.EPOCH;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.namespace.Inode;
import io.leasefs.metadata.raft.backup.ImageImport;
import io.leasefs.metadata.raft.storage.MetadataDirectory;
import io.leasefs.metadata.wire.FileRecord;
import io.leasefs.metadata.wire.IdCounters;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.InodeRecord;
import io.leasefs.metadata.wire.LeaseRecord;
import io.leasefs.metadata.wire.SessionRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Writes a {@link SyntheticNamespace} as a metadata image, in constant memory. Equal sizes give equal bytes. */
public final class SyntheticImage {
    static final long LOG_INDEX = 1;
    private static final long MODIFICATION_TIME_MILLIS = 1_700_000_000_000L;

    private final SyntheticNamespace namespace;
    private final Map<String, InodeRecord> directoriesByPath = new LinkedHashMap<>();

    private SyntheticImage(SyntheticNamespace namespace) {
        this.namespace = namespace;
        directoriesByPath.put("", InodeRecord.newBuilder().setId(Inode.ROOT_ID).build());
        SyntheticNamespace.listLeafDirectories().forEach(this::createDirectory);
    }

    /** Formats the empty or missing data directory of {@code config}, and stores the image in it. */
    public static void installImage(SyntheticNamespace namespace, MetadataNodeConfig config) throws IOException {
        MetadataNode.formatStorage(config);
        try (var directory = MetadataDirectory.openDirectory(config.dataDirectory(), config.clusterId())) {
            ImageImport.importImage(
                    directory, config.memberAddresses(), LOG_INDEX, new SyntheticImage(namespace)::writeImage);
        }
    }

    private void writeImage(OutputStream output) throws IOException {
        int leaseCount = namespace.getSize().leaseCount();
        ImageHeader.Builder header = ImageHeader.newBuilder()
                .setAppliedIndex(LOG_INDEX)
                .setIdCounters(IdCounters.newBuilder()
                        .setNextInodeId(namespace.getOpenFileId(leaseCount))
                        .setNextSessionId(SyntheticNamespace.getSessionId(leaseCount)));
        IntStream.range(0, namespace.getSize().chunkServerCount())
                .mapToObj(namespace::describeServer)
                .forEach(header::addServers);
        ImageWriter.writeImage(
                header.build(),
                IntStream.range(0, leaseCount)
                        .mapToObj(index -> SessionRecord.newBuilder()
                                .setSessionId(SyntheticNamespace.getSessionId(index))
                                .build())
                        .iterator(),
                Iterators.concat(
                        directoriesByPath.values().iterator(),
                        LongStream.range(DELETED_FILE_COUNT, DELETED_FILE_COUNT + namespace.getClosedFileCount())
                                .mapToObj(this::describeClosedFile)
                                .iterator(),
                        IntStream.range(0, leaseCount)
                                .mapToObj(this::describeOpenFile)
                                .iterator()),
                output);
    }

    private long createDirectory(String path) {
        InodeRecord directory = directoriesByPath.get(path);
        if (directory == null) {
            directory = describeLink(path)
                    .setId(Inode.ROOT_ID + directoriesByPath.size())
                    .build();
            directoriesByPath.put(path, directory);
        }
        return directory.getId();
    }

    private InodeRecord.Builder describeLink(String path) {
        int separatorIndex = path.lastIndexOf('/');
        return InodeRecord.newBuilder()
                .setParentId(createDirectory(path.substring(0, separatorIndex)))
                .setName(path.substring(separatorIndex + 1))
                .setModificationTimeMillis(MODIFICATION_TIME_MILLIS);
    }

    private InodeRecord describeClosedFile(long fileNumber) {
        FileRecord.Builder file = FileRecord.newBuilder()
                .setEpoch(EPOCH)
                .setChunkCount(namespace.getChunkCount(fileNumber))
                .addVersionRuns(0)
                .addVersionRuns(EPOCH);
        ByteBuffer lengths = ByteBuffer.allocate(file.getChunkCount() * Integer.BYTES);
        for (int chunkIndex = 0; chunkIndex < file.getChunkCount(); chunkIndex++) {
            int length = SyntheticNamespace.getChunkLength(fileNumber * CHUNKS_PER_FILE + chunkIndex);
            lengths.putInt(length);
            file.setFlushPoint(file.getFlushPoint() + length);
        }
        return describeLink(namespace.getFilePath(fileNumber))
                .setId(SyntheticNamespace.FIRST_FILE_ID + fileNumber)
                .setFile(file.setExtentLengths(ByteString.copyFrom(lengths.array())))
                .build();
    }

    private InodeRecord describeOpenFile(int leaseIndex) {
        LeaseRecord.Builder lease = LeaseRecord.newBuilder().setSessionId(SyntheticNamespace.getSessionId(leaseIndex));
        for (int chunkIndex = 0; chunkIndex < SyntheticNamespace.OPEN_CHUNKS_PER_FILE; chunkIndex++) {
            lease.addOpenChunks(namespace.getOpenChunk(leaseIndex, chunkIndex));
        }
        return describeLink(SyntheticNamespace.getOpenFilePath(leaseIndex))
                .setId(namespace.getOpenFileId(leaseIndex))
                .setFile(FileRecord.newBuilder()
                        .setEpoch(EPOCH)
                        .setChunkCount(lease.getOpenChunksCount())
                        .setLease(lease))
                .build();
    }
}
