package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.HoldPage;
import io.leasefs.protocol.wire.HoldRecord;
import io.leasefs.protocol.wire.HoldStatus;
import io.leasefs.protocol.wire.SetHold;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.Collection;
import java.util.Iterator;

/**
 * The legal holds. A hold covers an inode and its descendants, which then stay at their paths with their content: no
 * token deletes, replaces, moves or reopens them, and they do not expire. Open files and new ones are still written.
 */
public final class HoldTable {
    /** The heap of a hold with the longest reason. */
    public static final long HOLD_BYTES = 700;

    /** With {@link #MAX_REASON_LENGTH}, it bounds the holds in an image's first block to about 150 MB. */
    private static final int MAX_HOLD_COUNT = 200_000;

    private static final int MAX_REASON_LENGTH = 200;
    private static final int MAX_PAGE_BYTES = 64 << 10;

    private final Long2ObjectAVLTreeMap<HoldRecord> holdsByInodeId = new Long2ObjectAVLTreeMap<>();
    private final Namespace namespace;
    private final SubtreeCounts counts;

    HoldTable(Namespace namespace, SubtreeCounts counts) {
        this.namespace = namespace;
        this.counts = counts;
    }

    public boolean hasOwnHold(Inode inode) {
        return counts.containsMark(inode) && holdsByInodeId.containsKey(inode.id());
    }

    /** Returns whether {@code inode} or an ancestor has a hold. */
    public boolean isHeld(Inode inode) {
        for (Inode ancestor = inode; !counts.isEmpty(); ancestor = namespace.getInode(ancestor.parentId())) {
            if (hasOwnHold(ancestor)) {
                return true;
            }
            if (ancestor.parentId() <= 0) {
                break;
            }
        }
        return false;
    }

    public HoldPage listHolds(long startAfterInodeId) {
        Iterator<HoldRecord> holds = holdsByInodeId
                .tailMap(LongMath.saturatedAdd(startAfterInodeId, 1))
                .values()
                .iterator();
        HoldPage.Builder page = HoldPage.newBuilder();
        for (int pageBytes = 0; holds.hasNext() && pageBytes < MAX_PAGE_BYTES; ) {
            HoldRecord hold = holds.next();
            HoldStatus status = HoldStatus.newBuilder()
                    .setHold(hold)
                    .setPath(namespace.describeInode(namespace.getInode(hold.getInodeId())))
                    .build();
            page.addHolds(status);
            pageBytes += status.getSerializedSize();
        }
        return page.setHasMore(holds.hasNext()).build();
    }

    /** Throws if a hold covers {@code inode} or one of its descendants. */
    void checkNotHeld(Inode inode) throws LeaseFsException {
        if (counts.containsMark(inode) || isHeld(inode)) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: %s %s under a legal hold, which an administrator must lift first",
                    namespace.describeInode(inode),
                    isHeld(inode) ? "is" : "contains a path that is");
        }
    }

    void setHold(SetHold request, String tokenName, long timeMillis) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        Inode inode = namespace.resolvePath(path);
        if (!request.getIsHeld()) {
            if (holdsByInodeId.remove(inode.id()) == null) {
                throw LeaseFsException.create(ErrorCode.NOT_FOUND, "%s has no legal hold of its own", path);
            }
            counts.addMarks(inode.id(), -1);
            return;
        }
        String reason = request.getReason();
        if (reason.length() > MAX_REASON_LENGTH || reason.chars().anyMatch(Character::isISOControl)) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "the reason must be one line of at most %d characters",
                    MAX_REASON_LENGTH);
        }
        if (hasOwnHold(inode)) {
            throw LeaseFsException.create(ErrorCode.ALREADY_EXISTS, "%s already has a legal hold", path);
        }
        if (holdsByInodeId.size() >= MAX_HOLD_COUNT) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "a cluster has at most %d legal holds; hold directories instead of files",
                    MAX_HOLD_COUNT);
        }
        addHold(HoldRecord.newBuilder()
                .setInodeId(inode.id())
                .setReason(reason)
                .setTokenName(tokenName)
                .setTimeMillis(timeMillis)
                .build());
    }

    /** The inode and its ancestors must exist. */
    void addHold(HoldRecord hold) {
        checkArgument(
                holdsByInodeId.put(hold.getInodeId(), hold) == null
                        && namespace.isLive(namespace.getInode(hold.getInodeId())),
                "inode %s has two holds, or is deleted",
                hold.getInodeId());
        counts.addMarks(hold.getInodeId(), 1);
    }

    long getEstimatedHeapBytes() {
        return HOLD_BYTES * holdsByInodeId.size() + counts.getEstimatedHeapBytes();
    }

    Collection<HoldRecord> getHolds() {
        return holdsByInodeId.values();
    }
}
