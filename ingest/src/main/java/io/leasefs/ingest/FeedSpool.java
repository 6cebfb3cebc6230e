package io.leasefs.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FeedAssignment;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.recorder.FeedRecorder;
import io.leasefs.recorder.RecorderListener;
import io.leasefs.recorder.RecorderSettings;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.RecorderStatus;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.spool.InputSource;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.spool.SpoolStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One spool of an ingest server, with a loop of its own. It takes the input of at most one recorder, is then drained for as long as
 * that takes, and is deleted. So a server that returns claims nothing for its old input.
 */
final class FeedSpool {
    private static final Logger LOG = LoggerFactory.getLogger(FeedSpool.class);

    /** Holds an {@link IngestFeed} without its source, from which a later process derives the names of the files. */
    private static final String DESCRIPTION_NAME = "feed";

    /** An upload that has waited for this long is reported. */
    static final Duration SLOW_FLUSH = Duration.ofSeconds(5);

    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration DRAIN_RETRY_DELAY = Duration.ofSeconds(30);

    /** Exceeds one retry of a drain, and a failover of the leader. */
    private static final Duration DRAIN_STALL_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration BACKLOG_QUERY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_STAGGER_SECONDS = 60;

    private static final InputSource NO_INPUT = new InputSource() {
        @Override
        public int peekBytes(ByteBuffer target) {
            return -1;
        }

        @Override
        public void notifyWhenReadable(Runnable callback) {}
    };

    private final IngestContext context;
    private final String name;
    private final EventLoop loop;
    private final BooleanSupplier isLeaderSilent;
    private final InputHistory history = new InputHistory();
    private @Nullable SpoolStorage storage;
    private @Nullable FeedRecorder runningRecorder;

    /** The input from this offset on has arrived after a pause or the removal of the feed. */
    private OptionalLong stopOffset = OptionalLong.empty();

    private volatile String directory;
    private volatile long backlogBytes;
    private volatile long blockedBytes;
    private volatile long flushNanoTime;
    private volatile long waitMillis;
    private volatile boolean isDraining;
    private volatile boolean isClosed;
    private boolean isRefused;

    /** Confined to the server's loop, because the spool's own may hang. */
    private OptionalLong inputEndNanoTime = OptionalLong.empty();

    /** {@code directory} is empty for the spool of an earlier process. */
    FeedSpool(IngestContext context, String name, String directory, BooleanSupplier isLeaderSilent) {
        this.isLeaderSilent = isLeaderSilent;
        this.directory = directory;
        this.context = context;
        this.name = name;
        loop = context.host().createLoop();
        flushNanoTime = loop.getNanoTime() - SLOW_FLUSH.toNanos();
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Any thread may call it. */
    boolean isClosed() {
        return isClosed;
    }

    /** Any thread may call it. */
    long getDrainBytes() {
        return isDraining ? backlogBytes : 0;
    }

    /** Any thread may call it. */
    String getDirectory() {
        return directory;
    }

    /** Returns the input that waits for the cluster, or the capacity if the spool is full of it. Any thread may call it. */
    long getBlockedBytes() {
        return blockedBytes;
    }

    /** Returns whether an upload is slow, although the cluster has not refused it. Any thread may call it. */
    boolean isWaitingForCluster() {
        return waitMillis > SLOW_FLUSH.toMillis();
    }

    /** Any thread may call it. */
    boolean hasRecentFlush() {
        return loop.getNanoTime() - flushNanoTime < SLOW_FLUSH.toNanos();
    }

    /** Returns for how long an upload that the cluster has not refused has waited. Any thread may call it. */
    long getWaitMillis() {
        return waitMillis;
    }

    /** Any thread may call it. */
    long getMillisSinceFlush() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - flushNanoTime);
    }

    /** Records that the spool is due to be drained and deleted. It must run on the server's loop. */
    void recordInputEnd() {
        inputEndNanoTime = OptionalLong.of(loop.getNanoTime());
    }

    /** It must run on the server's loop. */
    boolean isDrainStalled() {
        long nanoTime = loop.getNanoTime();
        return nanoTime - inputEndNanoTime.orElse(nanoTime) > DRAIN_STALL_TIMEOUT.toNanos()
                && nanoTime - flushNanoTime > DRAIN_STALL_TIMEOUT.toNanos();
    }

    boolean isRefused() {
        return isRefused;
    }

    /** Deletes the input that has arrived after {@code nanoTime}, unless the cluster has it. It must run on the loop. */
    void discardInputAfter(long nanoTime) {
        if (stopOffset.isEmpty()) {
            stopOffset = history.findOffsetAfter(nanoTime);
            if (stopOffset.isPresent() && runningRecorder != null) {
                runningRecorder.abortRecording(new IOException("the feed has been paused or removed"));
            }
        }
    }

    void recordStatus(RecorderStatus status) {
        if (!isDraining) {
            history.addSample(loop.getNanoTime(), status.endOffset(), status.endOffset() - status.backlogBytes());
        }
        boolean isSlow = status.waitMillis() > SLOW_FLUSH.toMillis();
        backlogBytes = status.backlogBytes();
        waitMillis = isRefused ? 0 : status.waitMillis();
        if (status.waitMillis() == 0) {
            blockedBytes = 0;
        } else {
            blockedBytes = isSlow && status.isSpoolFull() ? context.settings().spoolBytes() : backlogBytes;
        }
    }

    /** Records {@code input} as a standby, and then drains the spool. {@code endListener} gets the recorder's failure or null. */
    FeedRecorder startRecorder(
            FeedDefinition definition,
            IngestContainer container,
            InputSource input,
            RecorderListener listener,
            Consumer<@Nullable Throwable> endListener)
            throws IOException {
        IngestFeed description = IngestFeed.newBuilder()
                .setDefinition(definition.toBuilder().clearSource())
                .setAssignment(FeedAssignment.newBuilder().setContainer(container))
                .build();
        getStorage().writeFile(DESCRIPTION_NAME, 0, ByteBuffer.wrap(description.toByteArray()));
        getStorage().syncFile(DESCRIPTION_NAME);
        FeedRecorder recorder = createRecorder(description, Role.STANDBY, input, listener);
        runRecorder(recorder, error -> {
            endListener.accept(error);
            drainSpool();
        });
        return recorder;
    }

    /** Uploads what the spool holds to files of their own. It must run on the loop, while no recorder does. */
    void drainSpool() {
        try {
            if (!Spool.hasIndex(getStorage())) {
                deleteSpool();
                return;
            }
            if (isLeaderSilent.getAsBoolean()) {
                // The upload must not overtake the response that tells of a stop.
                loop.schedule(LEADER_POLL_INTERVAL.toNanos(), this::drainSpool);
                return;
            }
            if (stopOffset.isPresent()) {
                Spool.truncateInput(getStorage(), stopOffset.getAsLong());
            }
            IngestFeed description = IngestFeed.parseFrom(getStorage().readFile(DESCRIPTION_NAME));
            isDraining = true;
            directory = description.getDefinition().getDirectory();
            if (description.getDefinition().getSegmentMillis() <= 0) {
                throw new IOException("its file \"%s\" is missing or damaged".formatted(DESCRIPTION_NAME));
            }
            FeedRecorder recorder = createRecorder(description, Role.FINAL_DRAIN, NO_INPUT, new RecorderListener() {
                @Override
                public void onFlush(long fileLength) {}

                @Override
                public void onNotice(Notice notice) {
                    LOG.info("{}: draining spool {}: {}", directory, name, notice.message());
                }
            });
            var result = new CompletableFuture<Boolean>();
            runRecorder(recorder, error -> {
                result.complete(true);
                finishDrain(error);
            });
            trackBacklog(recorder, result);
        } catch (IOException | RuntimeException error) {
            retryDrain(error);
        }
    }

    /** Deletes a spool whose recorder could not start, and which therefore has no input. */
    void discardSpool() {
        try {
            deleteSpool();
        } catch (IOException _) {
            // The next start of the server deletes what remains.
            closeLoop();
        }
    }

    /** A recorder also fails for input that does not play, after it has stored that input. */
    private void finishDrain(@Nullable Throwable error) {
        try {
            if (error != null && Spool.hasIndex(getStorage())) {
                retryDrain(error);
            } else {
                deleteSpool();
            }
        } catch (IOException deletionError) {
            retryDrain(deletionError);
        }
    }

    private void retryDrain(Throwable error) {
        waitMillis = 0;
        blockedBytes = 0;
        LOG.warn("Cannot drain spool {}, and will retry: {}", name, ErrorMessages.describeError(error));
        loop.schedule(DRAIN_RETRY_DELAY.toNanos(), this::drainSpool);
    }

    private void trackBacklog(FeedRecorder recorder, CompletableFuture<?> result) {
        if (!result.isDone()) {
            recordStatus(recorder.takeStatus());
            loop.schedule(BACKLOG_QUERY_INTERVAL.toNanos(), () -> trackBacklog(recorder, result));
        }
    }

    private void deleteSpool() throws IOException {
        getStorage().close();
        storage = null;
        context.host().deleteSpool(name);
        closeLoop();
    }

    private void closeLoop() {
        isClosed = true;
        context.host().closeLoop(loop);
    }

    private void runRecorder(FeedRecorder recorder, Consumer<@Nullable Throwable> endListener) {
        runningRecorder = recorder;
        recorder.startRecording(CompletableFuture.completedFuture(context.client()))
                .whenCompleteAsync(
                        (_, error) -> {
                            runningRecorder = null;
                            endListener.accept(error);
                        },
                        loop);
    }

    private FeedRecorder createRecorder(IngestFeed description, Role role, InputSource input, RecorderListener listener)
            throws IOException {
        FeedDefinition definition = description.getDefinition();
        boolean isMatroska = description.getAssignment().getContainer() == IngestContainer.MATROSKA;
        // A flush that waited for a key frame would add a second group of pictures to the loss of a failover.
        var settings = new RecorderSettings(
                context.settings().clusterId(),
                createFileNames(definition, isMatroska ? ".mkv" : ".ts"),
                definition.getDirectory(),
                true,
                role,
                isMatroska ? InputFormat.MATROSKA : InputFormat.MPEGTS,
                true,
                false,
                context.settings().spoolBytes(),
                FLUSH_INTERVAL,
                true,
                context.settings().name());
        return new FeedRecorder(
                loop,
                context.host().getDiskExecutor(),
                getStorage(),
                input,
                settings,
                loop.getRandom().nextLong() | 1,
                trackFlushes(listener));
    }

    private RecorderListener trackFlushes(RecorderListener listener) {
        return new RecorderListener() {
            @Override
            public void onFlush(long fileLength) {
                flushNanoTime = loop.getNanoTime();
                isRefused = false;
                listener.onFlush(fileLength);
            }

            @Override
            public void onNotice(Notice notice) {
                isRefused |= notice.kind() == Notice.Kind.UPLOAD_REFUSED;
                listener.onNotice(notice);
            }
        };
    }

    /** Each feed rolls over at a second of its own, which all servers derive alike. */
    private static FileNames createFileNames(FeedDefinition definition, String extension) {
        int phaseSeconds = Math.floorMod(
                Hashing.murmur3_32_fixed()
                        .hashString(definition.getDirectory(), UTF_8)
                        .asInt(),
                (int) Math.min(MAX_STAGGER_SECONDS, definition.getSegmentMillis() / 1000));
        return new FileNames(
                definition.getDirectory().replace("%", "%%") + "/%F/%H%M%S" + extension,
                definition.getSegmentMillis(),
                phaseSeconds * 1000L);
    }

    private SpoolStorage getStorage() throws IOException {
        if (storage == null) {
            storage = context.host().openSpool(name);
        }
        return storage;
    }
}
