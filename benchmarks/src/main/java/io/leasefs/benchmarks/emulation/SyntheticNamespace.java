package io.leasefs.benchmarks.emulation;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.wire.AddChunk;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ids, paths and extents of an emulated cluster, as functions of its size. Immutable.
 *
 * <p>Closed files are numbered from 0 and have 60 chunks each, of random lengths. The first {@link #DELETED_FILE_COUNT}
 * exist only as replicas. Of the others, 5/26 are in {@link #ARCHIVE_PATH}, and the rest in 21 day directories of 24
 * hours each. At 312 M chunks that is one directory of a million files, and 12 M chunks per day. Each open file has one
 * chunk with data and two reserved chunks.
 */
public final class SyntheticNamespace {
    public static final int CHUNKS_PER_FILE = 60;
    public static final int DELETED_FILE_COUNT = 8;
    public static final String ARCHIVE_PATH = "/archive";
    public static final String FIRST_DAY_PATH = "/recordings/day-00";

    /** The flushed length of each open file. */
    public static final long OPEN_FILE_LENGTH = 5 << 20;

    /** The epoch of every file, and the version of every chunk. */
    public static final long EPOCH = 1;

    public static final int OPEN_CHUNKS_PER_FILE = 3;
    static final long FIRST_FILE_ID = 1024;
    static final String LIVE_PATH = "/live";
    private static final int ZONE_COUNT = 3;
    private static final int DAY_COUNT = 21;
    private static final int ARCHIVE_DAY_COUNT = 5;
    private static final int HOURS_PER_DAY = 24;
    private static final List<String> HOUR_PATHS = IntStream.range(0, DAY_COUNT * HOURS_PER_DAY)
            .mapToObj(hour -> "/recordings/day-%02d/hour-%02d".formatted(hour / HOURS_PER_DAY, hour % HOURS_PER_DAY))
            .toList();

    private final ClusterSize size;
    private final SyntheticPlacement placement;
    private final long filesPerDay;
    private final boolean hasZones;

    public SyntheticNamespace(ClusterSize size) {
        this(size, false);
    }

    /** @param hasZones whether the racks are in three buildings of equal size */
    public SyntheticNamespace(ClusterSize size, boolean hasZones) {
        this.hasZones = hasZones;
        this.size = size;
        placement = new SyntheticPlacement(size.chunkServerCount(), hasZones);
        filesPerDay = Math.max(1, Math.ceilDiv(getClosedFileCount(), DAY_COUNT + ARCHIVE_DAY_COUNT));
    }

    public ClusterSize getSize() {
        return size;
    }

    public SyntheticPlacement getPlacement() {
        return placement;
    }

    /** Returns the number of servers in the first building, which have the lowest indexes. */
    public int getFirstZoneSize() {
        return Math.ceilDiv(size.chunkServerCount(), ZONE_COUNT);
    }

    public long getClosedFileCount() {
        return Math.ceilDiv(size.chunkCount(), CHUNKS_PER_FILE);
    }

    public long getFilesPerDay() {
        return filesPerDay;
    }

    public long getArchiveFileCount() {
        return Math.min(getClosedFileCount(), ARCHIVE_DAY_COUNT * filesPerDay);
    }

    /** Returns the number after that of the last sealed chunk. */
    public long getChunkNumberLimit() {
        return DELETED_FILE_COUNT * CHUNKS_PER_FILE + size.chunkCount();
    }

    public int getChunkCount(long fileNumber) {
        return (int) Math.min(CHUNKS_PER_FILE, getChunkNumberLimit() - fileNumber * CHUNKS_PER_FILE);
    }

    public static ChunkId getChunkId(long chunkNumber) {
        return new ChunkId(FIRST_FILE_ID + chunkNumber / CHUNKS_PER_FILE, (int) (chunkNumber % CHUNKS_PER_FILE));
    }

    /** Returns the number of a generated sealed chunk, or -1 for any other chunk. */
    long findChunkNumber(ChunkId chunkId) {
        long chunkNumber = (chunkId.fileId() - FIRST_FILE_ID) * CHUNKS_PER_FILE + chunkId.chunkIndex();
        return chunkId.chunkIndex() < CHUNKS_PER_FILE && chunkNumber >= 0 && chunkNumber < getChunkNumberLimit()
                ? chunkNumber
                : -1;
    }

    /** Returns a length between 48 and 64 MiB. */
    public static int getChunkLength(long chunkNumber) {
        return (64 << 20) - (int) (HashCommon.murmurHash3(chunkNumber) >>> 40);
    }

    /** Returns the path of a closed file that is not deleted. */
    public String getFilePath(long fileNumber) {
        long recordingNumber = fileNumber - DELETED_FILE_COUNT - getArchiveFileCount();
        String directory = recordingNumber < 0
                ? ARCHIVE_PATH
                : HOUR_PATHS.get((int) (recordingNumber * HOURS_PER_DAY / filesPerDay));
        return directory + "/camera-" + fileNumber + ".ts";
    }

    static Stream<String> listLeafDirectories() {
        return Stream.concat(Stream.of(ARCHIVE_PATH, LIVE_PATH), HOUR_PATHS.stream());
    }

    public static String getOpenFilePath(int leaseIndex) {
        return LIVE_PATH + "/camera-" + leaseIndex + ".ts";
    }

    public long getOpenFileId(int leaseIndex) {
        return FIRST_FILE_ID + DELETED_FILE_COUNT + getClosedFileCount() + leaseIndex;
    }

    public static long getSessionId(int leaseIndex) {
        return leaseIndex + 1L;
    }

    AddChunk getOpenChunk(int leaseIndex, int chunkIndex) {
        long chunkNumber = getChunkNumberLimit() + (long) chunkIndex * size.leaseCount() + leaseIndex;
        AddChunk.Builder chunk =
                AddChunk.newBuilder().setChunkIndex(chunkIndex).setPipelineId(HashCommon.murmurHash3(chunkNumber));
        for (int replicaIndex = 0; replicaIndex < Protocols.REPLICA_COUNT; replicaIndex++) {
            chunk.addMemberStorageIds(getStorageId(placement.findServer(chunkNumber, replicaIndex)));
        }
        return chunk.build();
    }

    public static long getStorageId(int serverIndex) {
        return serverIndex + 1L;
    }

    public static int getServerIndex(long storageId) {
        return Math.toIntExact(storageId - 1);
    }

    /** An emulated server has no data plane, so its address has port 0, to which nothing can connect. */
    ChunkServerRecord describeServer(int serverIndex) {
        return ChunkServerRecord.newBuilder()
                .setStorageId(getStorageId(serverIndex))
                .setName("emulated-" + serverIndex)
                .setAddress(PortRange.LOOPBACK_HOST + ":0")
                .setFailureDomain(
                        (hasZones ? "building-" + serverIndex * ZONE_COUNT / size.chunkServerCount() + "/" : "")
                                + "rack-" + serverIndex / placement.getRackSize())
                .build();
    }
}
