package io.leasefs.client.write;

import io.leasefs.protocol.Protocols;

/** The probes of one pipeline, which travel down its own connections. Members answer in pipeline order. */
final class PipelineProbe {
    private int answerCount;
    private long sendNanos = Long.MIN_VALUE;
    private long deadlineNanos = Long.MAX_VALUE;

    /** The time from which the deadline for the answers counts. */
    private long roundTripStartNanos;

    private long roundTripNanos;

    /** When the probe was last repeated, or {@code Long.MIN_VALUE}. */
    private long repetitionNanos = Long.MIN_VALUE;

    /** Whether answers to a repetition of the previous probe may have been in transit when this one started. */
    private boolean mayGetEarlierAnswers;

    /** The longest recent sync that a member has reported since the head's last answer. */
    private long syncNanos;

    /** Returns whether to send a probe, because none was sent since {@code minSendNanos}. A repetition keeps the deadline. */
    boolean startProbe(long minSendNanos, long nowNanos, long transferNanos, long timeoutNanos) {
        if (sendNanos >= minSendNanos) {
            return false;
        }
        if (isPending()) {
            repetitionNanos = nowNanos;
        } else {
            mayGetEarlierAnswers = repetitionNanos > nowNanos - roundTripNanos;
            repetitionNanos = Long.MIN_VALUE;
            answerCount = 0;
            roundTripStartNanos = nowNanos + transferNanos;
            deadlineNanos = roundTripStartNanos + timeoutNanos;
        }
        sendNanos = nowNanos;
        return true;
    }

    /** Returns whether the answer of {@code memberIndex} is the last missing one. */
    boolean recordAnswer(int memberIndex, long memberSyncNanos) {
        syncNanos = Math.max(memberIndex == 0 ? 0 : syncNanos, memberSyncNanos);
        if (memberIndex != answerCount || ++answerCount < Protocols.REPLICA_COUNT) {
            return false;
        }
        cancelDeadline();
        return true;
    }

    /** Follows any response that has passed through all members, while the probe may be queued behind data. */
    void cancelDeadline() {
        deadlineNanos = Long.MAX_VALUE;
    }

    /** Follows the creation. Answers to a later probe would otherwise complete this one, with the creation's time as its round trip. */
    void discardProbe() {
        answerCount = Protocols.REPLICA_COUNT;
        cancelDeadline();
    }

    boolean isPending() {
        return deadlineNanos != Long.MAX_VALUE;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    long getRoundTripStartNanos() {
        return roundTripStartNanos;
    }

    /** Follows the last answer. Answers do not name their probe, so a time that an earlier one may have shortened lowers nothing. */
    void recordRoundTrip(long nowNanos) {
        roundTripNanos = Math.max(nowNanos - roundTripStartNanos, mayGetEarlierAnswers ? roundTripNanos : 0);
    }

    /** Returns the time that the last complete probe took, or 0. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Returns how long a small flush would take on this pipeline, by its last answers. */
    long estimateFlushNanos() {
        return roundTripNanos + syncNanos;
    }

    /** Returns the index of the first member without an answer. Those behind it may never have received the probe. */
    int getAnswerCount() {
        return answerCount;
    }
}
