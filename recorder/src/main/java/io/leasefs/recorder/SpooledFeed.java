package io.leasefs.recorder;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.FeedClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.error.LeaseHeldException;
import io.leasefs.protocol.wire.ClaimFeed.Mode;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongConsumer;

/** Connects one spool with the input and the cluster. */
public final class SpooledFeed {
    public enum Role {
        RECORD,
        TAKE_OVER,
        /** Reads no input, and fences no other recorder. */
        DRAIN,
        /** Like {@link #DRAIN}, for a spool whose stream no input can continue, because another spool is newer. */
        FINAL_DRAIN
    }

    public record Settings(
            ClientConfig config,
            FileNames names,
            long spoolBytes,
            FlushSchedule.Settings flushSettings,
            ReadableByteChannel input,
            boolean isInputRegularFile) {}

    /**
     * With a spool the stream buffer can be small, because the spool holds the backlog. Without a spool, only the
     * configured buffer holds the input during a stall.
     */
    private static final long STREAM_BUFFER_BYTES = 2 << 20;

    /** The lease outlasts an outage of the whole cluster, so waiting keeps the recording in its file. */
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Settings settings;
    private final Role role;
    private final Spool spool;
    private final StreamSplitter splitter;
    private final SpoolingRecorder recorder;

    public SpooledFeed(SpoolDirectory directory, Settings settings, Role role) throws IOException {
        this.settings = settings;
        this.role = role;
        spool = new Spool(
                directory, settings.config().clusterId(), settings.names().pattern(), settings.spoolBytes());
        splitter = new StreamSplitter(
                spool,
                settings.names(),
                settings.flushSettings(),
                InstantSource.system(),
                () -> System.nanoTime() / 1_000_000);
        spool.setReserveEnabled(role == Role.TAKE_OVER);
        if (role == Role.DRAIN) {
            splitter.suspendInput();
        } else if (role == Role.FINAL_DRAIN) {
            splitter.endInput(false);
        }
        recorder = new SpoolingRecorder(settings.input(), settings.isInputRegularFile(), spool, splitter);
    }

    /** Any thread may call it. */
    public void requestStop() {
        recorder.requestStop();
    }

    /** Returns once the input has ended and the cluster has all of it. */
    public void runRecording(LongConsumer acknowledgementListener) throws IOException {
        recorder.runRecording(() -> {
            uploadSpool(acknowledgementListener);
            return true;
        });
    }

    /** Runs beside the thread that reads the input, because the client takes most of the start-up time. */
    private void uploadSpool(LongConsumer acknowledgementListener) throws IOException, InterruptedException {
        LeaseFsClient client = LeaseFsClient.connect(settings.config()
                .withStreamBufferBytes(STREAM_BUFFER_BYTES)
                .withOperationTimeout(TIMEOUT)
                .withFlushTimeout(TIMEOUT));
        boolean isDrain = role == Role.TAKE_OVER ? !waitUntilAbleToRecord() : role != Role.RECORD;
        spool.setReserveEnabled(false);
        if (isDrain && role == Role.TAKE_OVER) {
            System.err.println("leasefs: stopped before the input reached a key frame, so no recorder was fenced");
        }
        // Another recorder may own the feed, so the files of a drain form a feed of their own.
        String feedName = spool.getFeedName() + (isDrain ? "/drain-" + Long.toHexString(spool.getRecorderId()) : "");
        var uploader = new SegmentUploader(
                spool, new FeedClient(client.getAsyncClient()), feedName, settings.names(), length -> {
                    recorder.recordAcknowledgement();
                    acknowledgementListener.accept(length);
                });
        try {
            uploader.uploadSegments(
                    role == Role.TAKE_OVER && !isDrain ? Mode.TAKE_OVER : Mode.START,
                    settings.names().isSeries() && !isDrain);
        } catch (LeaseHeldException error) {
            throw new IOException(error.getMessage() + "; --take-over fences it", error);
        }
        // Not after a failure: in an outage a close waits for seconds, which would delay a restart.
        client.close();
    }

    /**
     * A standby fences the other recorder only once it has a key frame of its own, so that every frame is in the file of at
     * least one of the two. Returns false if it is stopped first, or if its input ends without one. If the spool's reserve is
     * full too, only an upload lets it read on, so it fences for any pending input.
     */
    private boolean waitUntilAbleToRecord() throws InterruptedException {
        while (!recorder.isStopRequested()) {
            boolean hasInputEnded = splitter.isStopped();
            if (splitter.hasNewKeyFrame() && spool.hasNewFlushTarget()) {
                return true;
            }
            if (hasInputEnded) {
                return false;
            }
            if (!spool.hasSpace() && StdinSplicer.waitForInput(Duration.ZERO)) {
                return splitter.hasNewKeyFrame() || StdinSplicer.hasBytes();
            }
            // The backlog is not waiting for the cluster.
            recorder.recordAcknowledgement();
            Thread.sleep(POLL_INTERVAL);
        }
        return false;
    }
}
