package io.leasefs.chunkserver.store.file;

import com.google.common.base.Splitter;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The name of a replica file, which is also the replica's header. A directory listing is therefore the inventory, and
 * a creation or a fence writes no data block. A fence needs only a directory sync, which many of them share.
 *
 * @param serialNumber is random, so that two replicas of one chunk never share a name. It is also the key of the packets' tags.
 * @param extent that of a sealed replica without a footer, for which a full disk had no space; otherwise null
 * @param journalId the journal that may have later packets of an unsealed replica, or {@link #NO_JOURNAL}
 */
record ReplicaFileName(
        Kind kind,
        long serialNumber,
        ReplicaHeader header,
        @Nullable Progress extent,
        long journalId) {
    static final String DIRECTORY = "replicas";
    static final long NO_JOURNAL = 0;

    /** No journal has this id, so the replica is known to lack synced bytes. */
    static final long LOST_JOURNAL = -1;

    private static final String EPOCH_SEPARATOR = "@";
    private static final String JOURNAL_SEPARATOR = "#";

    ReplicaFileName(Kind kind, long serialNumber, ReplicaHeader header, @Nullable Progress extent) {
        this(kind, serialNumber, header, extent, NO_JOURNAL);
    }

    ReplicaFileName(Kind kind, long serialNumber, ReplicaHeader header) {
        this(kind, serialNumber, header, null);
    }

    /** The extension of the name. */
    enum Kind {
        TEMPORARY,
        OPEN,
        FENCED,
        SEALED,
        CORRUPT;

        boolean hasPipeline() {
            return this != SEALED && this != CORRUPT;
        }
    }

    ReplicaFileName withJournal(long id) {
        return new ReplicaFileName(kind, serialNumber, header, extent, id);
    }

    ReplicaFileName withLostTail() {
        return withJournal(LOST_JOURNAL);
    }

    String getPath() {
        String journalField = journalId == NO_JOURNAL ? "" : JOURNAL_SEPARATOR + Long.toHexString(journalId);
        String pipelineFields = kind.hasPipeline()
                ? "_" + Long.toUnsignedString(header.attempt()) + "_" + Long.toHexString(header.pipelineId())
                : "";
        String extentFields = extent == null ? "" : "_" + extent.getStartOffset() + "_" + extent.getEndOffset();
        String epochField = header.packetEpoch() == Packets.NO_EPOCH
                ? ""
                : EPOCH_SEPARATOR + Long.toUnsignedString(header.packetEpoch());
        return DIRECTORY + "/" + Long.toUnsignedString(header.chunkId().fileId()) + "_"
                + Integer.toUnsignedString(header.chunkId().chunkIndex()) + "_"
                + Long.toUnsignedString(header.version()) + "_" + serialNumber + pipelineFields + extentFields
                + epochField + journalField + "."
                + kind.name().toLowerCase(Locale.ROOT);
    }

    /** Returns null unless {@code name} is exactly what {@link #getPath} produces within the directory. */
    static @Nullable ReplicaFileName parseName(String name) {
        int dotIndex = name.lastIndexOf('.');
        if (dotIndex < 0) {
            return null;
        }
        try {
            Kind kind = Kind.valueOf(name.substring(dotIndex + 1).toUpperCase(Locale.ROOT));
            List<String> journalParts = Splitter.on(JOURNAL_SEPARATOR).splitToList(name.substring(0, dotIndex));
            long journalId = journalParts.size() == 1 || !kind.hasPipeline()
                    ? NO_JOURNAL
                    : Long.parseUnsignedLong(journalParts.get(1), 16);
            List<String> parts = Splitter.on(EPOCH_SEPARATOR).splitToList(journalParts.getFirst());
            List<String> fields = Splitter.on('_').splitToList(parts.getFirst());
            if (fields.size() != 6 && (kind.hasPipeline() || fields.size() != 4)) {
                return null;
            }
            var header = new ReplicaHeader(
                    new ChunkId(Long.parseUnsignedLong(fields.get(0)), Integer.parseUnsignedInt(fields.get(1))),
                    Long.parseUnsignedLong(fields.get(2)),
                    parts.size() == 1 ? Packets.NO_EPOCH : Long.parseUnsignedLong(parts.get(1)),
                    kind.hasPipeline() ? Long.parseUnsignedLong(fields.get(4)) : 0,
                    kind.hasPipeline() ? Long.parseUnsignedLong(fields.get(5), 16) : 0,
                    kind == Kind.FENCED);
            Progress extent = kind.hasPipeline() || fields.size() == 4
                    ? null
                    : Progress.newBuilder()
                            .setStartOffset(Long.parseUnsignedLong(fields.get(4)))
                            .setEndOffset(Long.parseUnsignedLong(fields.get(5)))
                            .build();
            var fileName = new ReplicaFileName(kind, Long.parseLong(fields.get(3)), header, extent, journalId);
            return fileName.getPath().equals(DIRECTORY + "/" + name) ? fileName : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
