package io.leasefs.client.write;

import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.Progress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The answers to one probe, which travels down a pipeline's own connections. Members answer in pipeline order. */
final class PipelineProbe {
    private static final Comparator<Progress> PROGRESS_ORDER =
            Comparator.comparingLong(Progress::getEndOffset).thenComparingLong(Progress::getFlushPoint);

    private final int memberCount;
    private final long sendNanos;
    private final List<Progress> answers = new ArrayList<>();

    PipelineProbe(int memberCount, long sendNanos) {
        this.memberCount = memberCount;
        this.sendNanos = sendNanos;
    }

    long getSendNanos() {
        return sendNanos;
    }

    void recordStatus(MemberStatus status) {
        if (status.getMemberIndex() == answers.size() && !isAnswered()) {
            answers.add(status.getDurable());
        }
    }

    boolean isAnswered() {
        return answers.size() == memberCount;
    }

    /** Returns the index of the first member without an answer. Those behind it may never have received the probe. */
    int getSilentMemberIndex() {
        return answers.size();
    }

    /** Returns the indexes of the members that have stored less than another one. Requires {@link #isAnswered}. */
    IntStream findLaggingMembers() {
        Progress longest = Collections.max(answers, PROGRESS_ORDER);
        return IntStream.range(0, memberCount).filter(index -> PROGRESS_ORDER.compare(answers.get(index), longest) < 0);
    }
}
