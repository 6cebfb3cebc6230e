package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.metadata.wire.ChangeLogRecord;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.protocol.wire.ChangeEvent;
import io.leasefs.protocol.wire.ChangePage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest events of the change feed. They follow from the changes of inodes, so no edit can omit one. They are part of the
 * image, so a cursor is valid at every member. Full blocks are kept serialized, which a snapshot shares.
 */
public final class ChangeLog {
    public static final int BLOCK_EVENT_COUNT = 64;

    /** About 300,000 events with paths of 40 bytes. */
    private static final long MAX_BLOCK_BYTES = 16 << 20;

    private final Long2ObjectOpenHashMap<ByteString> blocksByNumber = new Long2ObjectOpenHashMap<>();
    private final List<ChangeEvent> lastEvents = new ArrayList<>();
    private final Namespace namespace;
    private long firstBlockNumber;
    private long blockBytes;

    ChangeLog(Namespace namespace) {
        this.namespace = namespace;
    }

    public long getFirstSequenceNumber() {
        return firstBlockNumber * BLOCK_EVENT_COUNT;
    }

    public long getNextSequenceNumber() {
        return getLastBlockNumber() * BLOCK_EVENT_COUNT + lastEvents.size();
    }

    /** Returns the number of the block that is not full. */
    public long getLastBlockNumber() {
        return firstBlockNumber + blocksByNumber.size();
    }

    /** Returns the events of a block that is kept. Those of the last block are valid only until the next edit. */
    public List<ChangeEvent> readBlock(long blockNumber) {
        try {
            return blockNumber == getLastBlockNumber()
                    ? lastEvents
                    : ChangePage.parseFrom(blocksByNumber.get(blockNumber)).getEventsList();
        } catch (InvalidProtocolBufferException error) {
            throw new IllegalStateException("block " + blockNumber + " of the change log is malformed", error);
        }
    }

    void onInodeChanged(@Nullable Inode before, @Nullable Inode after) {
        if (before != null
                && after != null
                && before.parentId() == after.parentId()
                && before.name().equals(after.name())) {
            if (isOpen(before) && !isOpen(after) && isReported(after)) {
                addEvent(describeInode(ChangeEvent.Kind.CLOSED, after));
            }
            return;
        }
        Inode source = before != null && isReported(before) ? before : null;
        Inode target = after != null && isReported(after) ? after : null;
        if (source != null && target != null) {
            addEvent(describeInode(ChangeEvent.Kind.RENAMED, target).setSourcePath(namespace.describeInode(source)));
        } else if (source != null) {
            addEvent(describeInode(ChangeEvent.Kind.DELETED, source));
        } else if (target != null) {
            ChangeEvent.Builder event = describeInode(ChangeEvent.Kind.CREATED, target);
            addEvent(event);
            if (target instanceof FileInode && !isOpen(target)) {
                addEvent(event.setKind(ChangeEvent.Kind.CLOSED));
            }
        }
    }

    /** Replaces all events. */
    void loadRecord(ChangeLogRecord record) {
        checkArgument(
                record.getFirstSequenceNumber() >= 0
                        && record.getFirstSequenceNumber() % BLOCK_EVENT_COUNT == 0
                        && record.getLastEventsCount() < BLOCK_EVENT_COUNT,
                "the change log does not consist of whole blocks");
        firstBlockNumber = record.getFirstSequenceNumber() / BLOCK_EVENT_COUNT;
        blocksByNumber.clear();
        blockBytes = 0;
        record.getBlocksList().forEach(this::addBlock);
        lastEvents.clear();
        lastEvents.addAll(record.getLastEventsList());
    }

    /** Sets no field before the first event, so that an image of an earlier version has none. */
    ImageHeader.Builder encodeFields() {
        ImageHeader.Builder header = ImageHeader.newBuilder();
        if (getNextSequenceNumber() > 0) {
            ChangeLogRecord.Builder record = header.getChangeLogBuilder()
                    .setFirstSequenceNumber(getFirstSequenceNumber())
                    .addAllLastEvents(lastEvents);
            for (long number = firstBlockNumber; number < getLastBlockNumber(); number++) {
                record.addBlocks(blocksByNumber.get(number));
            }
        }
        return header;
    }

    private boolean isReported(Inode inode) {
        return inode.parentId() > 0
                && !(inode instanceof DirectoryInode directory
                        && directory.getUsage().getFileCount() == 0)
                && namespace.hasPath(inode);
    }

    private ChangeEvent.Builder describeInode(ChangeEvent.Kind kind, Inode inode) {
        return ChangeEvent.newBuilder()
                .setKind(kind)
                .setPath(namespace.describeInode(inode))
                .setIsDirectory(inode instanceof DirectoryInode)
                .setIsOpen(isOpen(inode))
                .setLength(inode instanceof FileInode file ? file.flushPoint() : 0);
    }

    private static boolean isOpen(Inode inode) {
        return inode instanceof FileInode file && file.isOpen();
    }

    private void addEvent(ChangeEvent.Builder event) {
        lastEvents.add(event.build());
        if (lastEvents.size() == BLOCK_EVENT_COUNT) {
            addBlock(ChangePage.newBuilder().addAllEvents(lastEvents).build().toByteString());
            lastEvents.clear();
            while (blockBytes > MAX_BLOCK_BYTES) {
                blockBytes -= blocksByNumber.remove(firstBlockNumber++).size();
            }
        }
    }

    private void addBlock(ByteString block) {
        blocksByNumber.put(getLastBlockNumber(), block);
        blockBytes += block.size();
    }
}
