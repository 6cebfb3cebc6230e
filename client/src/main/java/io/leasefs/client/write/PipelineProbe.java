package io.leasefs.client.write;

import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.Progress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The answers to one probe, which travels down a pipeline's own connections. */
final class PipelineProbe {
    private static final Comparator<Progress> PROGRESS_ORDER =
            Comparator.comparingLong(Progress::getEndOffset).thenComparingLong(Progress::getFlushPoint);

    private final int memberCount;
    private final long sendNanos;
    private final Map<Integer, Progress> answers = new HashMap<>();

    PipelineProbe(int memberCount, long sendNanos) {
        this.memberCount = memberCount;
        this.sendNanos = sendNanos;
    }

    long getSendNanos() {
        return sendNanos;
    }

    void recordStatus(MemberStatus status) {
        answers.put(status.getMemberIndex(), status.getDurable());
    }

    boolean isAnswered() {
        return answers.size() == memberCount;
    }

    /** Returns the index of the first member without an answer. Those behind it may never have received the probe. */
    int getSilentMemberIndex() {
        return IntStream.range(0, memberCount)
                .filter(index -> !answers.containsKey(index))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the indexes of the members that have stored less than another one. Requires {@link #isAnswered}. */
    IntStream findLaggingMembers() {
        Progress longest = Collections.max(answers.values(), PROGRESS_ORDER);
        return IntStream.range(0, memberCount)
                .filter(index -> PROGRESS_ORDER.compare(answers.getOrDefault(index, longest), longest) < 0);
    }
}
