package io.leasefs.cli.record;

import static io.leasefs.cli.record.FileOpener.waitForResult;

import io.leasefs.client.FeedClient;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.FeedResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Makes the files of two recorders meet at one key frame after a takeover. Each publishes {@link FrameGroup} samples in
 * the feed. If the predecessor's files reach into the successor's input, the successor starts where they end. Otherwise
 * the predecessor's spool is later uploaded up to the successor's start.
 *
 * <p>Invariant: a recorder discards a group only if the other one's files have that key frame, frames of the same sizes
 * after it, and then the same next key frame. The other recorder's input may have a gap anywhere.
 */
final class FeedHandover {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** A dead predecessor delays the first flush by this much, which is below the delay that counts as a stall. */
    private static final Duration PREDECESSOR_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration SUCCESSOR_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration KEY_FRAME_TIMEOUT = PREDECESSOR_TIMEOUT.minusSeconds(1);

    /** Bounds the scan of a standby that has spooled through an outage, in which its predecessor flushed nothing. */
    private static final int MAX_SCANNED_BYTES = 64 << 20;

    private static final int MAX_SAMPLE_COUNT = 16;

    private final Spool spool;
    private final SpoolLog log;
    private final FeedClient feeds;

    /** Of the last groups whose key frames are in this recorder's files. */
    private final ArrayDeque<GroupSample> recentSamples = new ArrayDeque<>();

    private long lastSampledOffset = -1;
    private boolean isPublishingStart;

    FeedHandover(Spool spool, FeedClient feeds) {
        this.spool = spool;
        this.log = spool.getLog();
        this.feeds = feeds;
    }

    boolean hasSuccessor() throws IOException {
        return isPredecessor(inspectFeed());
    }

    /** Samples the groups that start before the acknowledged {@code endOffset}. A new successor publishes them. */
    void recordFlush(Segment segment, long endOffset) throws IOException {
        if (spool.listNewSegments().contains(segment) || !isPublishingStart) {
            for (FrameGroup group : FrameGroup.listGroups(log, List.of(segment), endOffset)) {
                addSample(group);
            }
        }
    }

    /** Publishes the groups up to the one with {@code endOffset}, before which this recorder's files hold its input. */
    void publishEnd(long endOffset) throws IOException, InterruptedException {
        isPublishingStart = false;
        long deadlineNanos = System.nanoTime() + KEY_FRAME_TIMEOUT.toNanos();
        while (true) {
            List<FrameGroup> groups =
                    FrameGroup.listGroups(log, spool.listSegments(), endOffset + MAX_SCANNED_BYTES / 16);
            Optional<FrameGroup> group = groups.stream()
                    .filter(candidate ->
                            candidate.start().getOffset() <= endOffset && endOffset < candidate.endOffset())
                    .findAny();
            // A key frame at endOffset is recognized only once more input has arrived.
            boolean isSettled = group.isPresent()
                    && (group.get().endOffset() < groups.getLast().endOffset()
                            || (group.get().start().getOffset() == endOffset
                                    && group.get().endOffset() - endOffset >= FrameGroup.SAMPLED_BYTES));
            if (isSettled || groups.isEmpty() || !waitForNextPoll(deadlineNanos)) {
                if (group.isPresent()) {
                    for (FrameGroup earlierGroup : groups.subList(0, groups.indexOf(group.get()) + 1)) {
                        addSample(earlierGroup);
                    }
                    waitForResult(publishSamples());
                }
                return;
            }
        }
    }

    /** Discards the new input that the predecessor's files have, or that precedes the first key frame. */
    void startAfterPredecessor(boolean mayPredecessorBeAlive) throws IOException, InterruptedException {
        isPublishingStart = true;
        long deadlineNanos = System.nanoTime() + PREDECESSOR_TIMEOUT.toNanos();
        List<FrameGroup> groups = listNewGroups();
        if (groups.isEmpty()) {
            return;
        }
        FrameGroup firstGroup = groups.getFirst();
        while (mayPredecessorBeAlive && waitForNextPoll(deadlineNanos)) {
            List<GroupSample> samples =
                    GroupSample.decodeSamples(inspectFeed().getHandover().getPredecessorEnd());
            groups = samples.isEmpty() ? List.of() : listNewGroups();
            int index = samples.isEmpty() ? -1 : findIndex(groups, samples.getLast());
            if (index >= 0) {
                int sampleIndex = samples.size() - 1 - index;
                if (sampleIndex >= 0
                        && isMatch(groups.subList(0, index + 1), samples.subList(sampleIndex, samples.size()))
                        && areCovered(groups.subList(0, index), samples.subList(sampleIndex, samples.size()))) {
                    firstGroup = groups.get(index);
                }
                break;
            }
        }
        spool.discardNewInputBefore(firstGroup.start());
    }

    /** Discards the restored input from the successor's first key frame on, if that recorder's files have all of it. */
    void discardInputOfSuccessor() throws IOException, InterruptedException {
        List<Segment> segments = spool.listRestoredSegments();
        if (segments.isEmpty() || !hasSuccessor()) {
            return;
        }
        List<FrameGroup> groups = FrameGroup.listGroups(log, segments, Long.MAX_VALUE);
        long deadlineNanos = System.nanoTime() + SUCCESSOR_TIMEOUT.toNanos();
        FeedResult feed;
        do {
            feed = inspectFeed();
            List<GroupSample> samples =
                    GroupSample.decodeSamples(feed.getHandover().getSuccessorStart());
            if (groups.isEmpty() || !isPredecessor(feed)) {
                return;
            }
            if (!samples.isEmpty()) {
                int index = findIndex(groups, samples.getFirst());
                List<FrameGroup> overlap = groups.subList(Math.max(0, index), groups.size());
                if (index < 0 || overlap.size() >= MAX_SAMPLE_COUNT || !isMatch(overlap, samples)) {
                    return;
                }
                // One more key frame proves that the successor has the end of the last group.
                if (samples.size() > overlap.size()) {
                    if (!areCovered(overlap, samples)) {
                        return;
                    }
                    System.err.printf(
                            "leasefs: skipped the last %d bytes of the spool, whose frames the standby has stored%n",
                            spool.discardRestoredInputFrom(
                                    overlap.getFirst().start().getOffset()));
                    return;
                }
            }
        } while (feed.getOpenFileIdsCount() > 0 && waitForNextPoll(deadlineNanos));
    }

    private void addSample(FrameGroup group) throws IOException {
        if (group.keyFrameOffset() < lastSampledOffset) {
            return;
        }
        if (group.keyFrameOffset() == lastSampledOffset) {
            // The last flush was inside this group.
            recentSamples.removeLast();
        }
        lastSampledOffset = group.keyFrameOffset();
        recentSamples.add(new GroupSample(group.takeSample(log), group.frameSizes()));
        while (recentSamples.size() > MAX_SAMPLE_COUNT
                || GroupSample.encodeSamples(recentSamples).size() > GroupSample.MAX_LIST_BYTES) {
            recentSamples.remove();
            isPublishingStart = false;
        }
        if (isPublishingStart) {
            // A flush must not wait for the leader. If this fails, the predecessor's drain repeats frames.
            var _ = publishSamples();
        }
    }

    /** Returns -1 unless {@code sample} identifies one group. */
    private int findIndex(List<FrameGroup> groups, GroupSample sample) throws IOException {
        return FrameGroup.findGroup(log, groups, sample.pieces())
                .map(groups::indexOf)
                .orElse(-1);
    }

    /** Compares the two lists up to the end of the shorter one. */
    private boolean isMatch(List<FrameGroup> groups, List<GroupSample> samples) throws IOException {
        for (int index = 0; index < Math.min(groups.size(), samples.size()); index++) {
            if (!groups.get(index).containsSample(log, samples.get(index).pieces(), index == groups.size() - 1)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the samples, which start at the first of {@code groups}, list all frames of each group. */
    private static boolean areCovered(List<FrameGroup> groups, List<GroupSample> samples) {
        return IntStream.range(0, groups.size())
                .allMatch(index ->
                        groups.get(index).isCoveredBy(samples.get(index).frameSizes()));
    }

    private List<FrameGroup> listNewGroups() throws IOException {
        List<Segment> segments = spool.listNewSegments();
        return segments.isEmpty()
                ? List.of()
                : FrameGroup.listGroups(
                        log, segments, segments.getFirst().record.getStart().getOffset() + MAX_SCANNED_BYTES);
    }

    private boolean isPredecessor(FeedResult feed) {
        return feed.getHandover().getPredecessorId() == spool.getRecorderId();
    }

    private FeedResult inspectFeed() throws IOException {
        return waitForResult(feeds.claimFeed(spool.getFeedName(), ClaimFeed.getDefaultInstance()));
    }

    private CompletableFuture<FeedResult> publishSamples() {
        return feeds.claimFeed(
                spool.getFeedName(),
                ClaimFeed.newBuilder()
                        .setMode(ClaimFeed.Mode.HAND_OVER)
                        .setRecorderId(spool.getRecorderId())
                        .setKeyFrameSample(GroupSample.encodeSamples(recentSamples))
                        .build());
    }

    /** Returns false at once if the deadline has passed. */
    private static boolean waitForNextPoll(long deadlineNanos) throws InterruptedException {
        if (System.nanoTime() - deadlineNanos > 0) {
            return false;
        }
        Thread.sleep(POLL_INTERVAL);
        return true;
    }
}
