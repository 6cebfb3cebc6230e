package io.leasefs.media.matroska;

import com.google.common.math.LongMath;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.media.time.Continuity;
import java.nio.ByteBuffer;

/** Measures the steps between the timestamps of the primary track, and the duration of each cluster. */
final class ClusterClock {
    /** Presentation times are out of order by less than this. */
    private static final long MAX_REORDERING_MILLIS = 1000;

    private double tickMillis = 1;
    private long clusterTicks;
    private long maxMillis = Long.MIN_VALUE;
    private long stepMillis;
    private long clusterMillis;
    private long lastClusterMillis;
    private long leadMillis;
    private int blockCount;
    private boolean lacksFirstStep;
    private boolean isStepOwed;

    void parseInfo(ByteBuffer body) {
        for (Element.Child field : Element.parseChildren(body)) {
            if (field.id() == Element.TIMESTAMP_SCALE) {
                tickMillis = Element.readUnsigned(field.body()) / 1e6;
            }
        }
    }

    void setClusterTicks(long ticks) {
        clusterTicks = ticks;
    }

    /** Returns whether the timestamp of {@code block} continues the previous ones. */
    Continuity addBlock(ByteBuffer block) {
        long millis = (long) (((double) clusterTicks + block.getShort(Element.getVarintBytes(block, 0))) * tickMillis);
        long step = maxMillis == Long.MIN_VALUE ? 0 : LongMath.saturatedSubtract(millis, maxMillis);
        boolean isJump = step > CaptureTimer.MAX_PAUSE_MILLIS || step < -MAX_REORDERING_MILLIS;
        lacksFirstStep |= isJump || maxMillis == Long.MIN_VALUE;
        blockCount++;
        maxMillis = isJump ? millis : Math.max(maxMillis, millis);
        stepMillis = isJump ? 0 : Math.max(0, step);
        clusterMillis += stepMillis;
        leadMillis = blockCount == 1 ? 0 : leadMillis + stepMillis;
        return isJump ? Continuity.JUMP : Continuity.CONTINUOUS;
    }

    /** Returns the time from the first block of the cluster to the last one. */
    long getLeadMillis() {
        return leadMillis;
    }

    long getStepMillis() {
        return stepMillis;
    }

    /** Returns the duration of the last cluster with frames, which predicts that of the next. */
    long getLastClusterMillis() {
        return lastClusterMillis;
    }

    /** Returns the duration of the cluster that has ended. */
    long endCluster() {
        // A first cluster of one block has no step at all, so the next one makes up for it.
        int stepCount = blockCount - (lacksFirstStep ? 1 : 0);
        boolean isStepMissing = lacksFirstStep || isStepOwed;
        long durationMillis = clusterMillis + (isStepMissing && stepCount > 0 ? clusterMillis / stepCount : 0);
        isStepOwed = isStepMissing && stepCount <= 0;
        lastClusterMillis = durationMillis > 0 ? durationMillis : lastClusterMillis;
        clusterMillis = 0;
        blockCount = 0;
        lacksFirstStep = false;
        return durationMillis;
    }
}
