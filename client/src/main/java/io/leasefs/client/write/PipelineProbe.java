package io.leasefs.client.write;

import io.leasefs.client.runtime.SuspectList;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which member of a waiting pipeline is silent or slow. Without this all three are suspects, and in a small
 * cluster every other pipeline contains one of them.
 *
 * <p>Probing must not add to an overload. A probe therefore travels over the pipeline's own connections, and the wait
 * at least doubles from one probe to the next.
 */
final class PipelineProbe {
    private final WriteStream stream;
    private final List<ServerEndpoint> members;
    private final @Nullable MemberStatus[] statuses;

    /** The latest answer. Answers arrive in pipeline order, so the next member has not answered since. */
    private @Nullable MemberStatus lastStatus;

    /** The member that became a suspect only because its answer is overdue. */
    private @Nullable ServerEndpoint overdueMember;

    private long overdueWaitNanos;
    private long nextProbeWaitNanos;

    PipelineProbe(WriteStream stream, List<ServerEndpoint> members) {
        this.stream = stream;
        this.members = members;
        this.statuses = new MemberStatus[members.size()];
    }

    /** Discards the answers, because a new wait begins. */
    void reset() {
        Arrays.fill(statuses, null);
        lastStatus = null;
        nextProbeWaitNanos = 0;
    }

    /** A member measures its successor's silence from one probe to the next, so they are over a timeout apart. */
    void sendProbeIfDue(long waitNanos, long silenceTimeoutNanos) {
        if (waitNanos >= nextProbeWaitNanos) {
            if (nextProbeWaitNanos == 0) {
                overdueWaitNanos = waitNanos + silenceTimeoutNanos / 2;
            }
            nextProbeWaitNanos = waitNanos + Math.max(waitNanos, silenceTimeoutNanos * 9 / 8);
            stream.sendProbe();
        }
    }

    void recordStatus(MemberStatus status) {
        if (Integer.compareUnsigned(status.getMemberIndex(), statuses.length) < 0) {
            statuses[status.getMemberIndex()] = status;
            lastStatus = status;
        }
    }

    boolean isAnswered() {
        return statuses[statuses.length - 1] != null;
    }

    /** Returns whether the first probe is old enough for a missing answer to mean something. */
    boolean isOverdue(long waitNanos) {
        return waitNanos >= overdueWaitNanos;
    }

    /** Makes the first member without an answer a suspect. Requires that the probe is not {@linkplain #isAnswered answered}. */
    void suspectOverdueMember(SuspectList suspects) {
        List<ServerEndpoint> member =
                List.of(members.get(Arrays.asList(statuses).indexOf(null)));
        if (suspects.getScore(member) == 0) {
            overdueMember = member.get(0);
        }
        suspects.recordDelay(member);
    }

    /** Undoes {@link #suspectOverdueMember} once that member has answered, so that a healthy reserve is usable again. */
    void clearAnsweredSuspect(SuspectList suspects) {
        if (overdueMember != null && statuses[members.indexOf(overdueMember)] != null) {
            suspects.recordResponse(List.of(overdueMember));
            overdueMember = null;
        }
    }

    /** Returns the first member that has sent its predecessor nothing for {@code timeoutNanos}, if there is one. */
    List<ServerEndpoint> findSilentMember(long timeoutNanos) {
        if (stream.getSilenceNanos() >= timeoutNanos) {
            return members.subList(0, 1);
        }
        if (lastStatus == null || lastStatus.getDownstreamSilenceNanos() < timeoutNanos) {
            return List.of();
        }
        return members.stream().skip(lastStatus.getMemberIndex() + 1L).limit(1).toList();
    }

    /**
     * Returns the members that hold nothing after the acknowledged packets, up to the first one that has not answered:
     * those behind it may never have received the packets. If that is every member, no server stands out and the
     * result is empty.
     */
    List<ServerEndpoint> findLateMembers(SendWindow window) {
        var lateMembers = new ArrayList<ServerEndpoint>();
        for (int index = 0; index < members.size(); index++) {
            MemberStatus status = statuses[index];
            if (status == null
                    || (status.getDurable().getEndOffset() <= window.getAcknowledgedOffset()
                            && status.getDurable().getFlushPoint() <= window.getFlushedLength())) {
                lateMembers.add(members.get(index));
            }
            if (status == null) {
                break;
            }
        }
        return lateMembers.size() == members.size() ? List.of() : lateMembers;
    }
}
