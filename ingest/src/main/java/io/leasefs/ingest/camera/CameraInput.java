package io.leasefs.ingest.camera;

import io.leasefs.ingest.camera.CameraConnection.Outcome;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.recorder.spool.InputSource;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The successive connections to one camera, as one input with a gap after each. It replaces a connection that ends, hangs or
 * delivers nothing. Confined to a loop, whose owner calls {@link #pollCamera} periodically: that collects several frames per append.
 */
public final class CameraInput implements InputSource {
    /** With the start of a receiver on another server, the loss stays below 5 s. */
    private static final long MIN_SILENCE_MILLIS = 3000;

    /** Longer than ffmpeg's own timeout, after which it still writes the frames that it holds. */
    private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    /** A segment of HLS arrives all at once, so the pauses last as long as it does. */
    private static final long HTTP_SILENCE_TIMEOUT_MILLIS = 30_000;

    /** Includes the analysis of the stream, and the wait for a key frame. */
    private static final long FIRST_OUTPUT_TIMEOUT_MILLIS = 30_000;

    private static final long STOP_TIMEOUT_MILLIS = 2000;
    private static final long MIN_RETRY_DELAY_MILLIS = 250;
    private static final long MAX_RETRY_DELAY_MILLIS = 8000;

    /** Cameras lock an account after a few refused attempts in a row. */
    private static final long PASSWORD_RETRY_DELAY_MILLIS = 30_000;

    private final EventLoop loop;
    private final CameraConnector connector;
    private final FeedSource source;
    private final IngestContainer container;
    private final Consumer<String> errorListener;
    private RemuxOptions options;
    private @Nullable CameraConnection connection;
    private @Nullable Runnable readableCallback;
    private @Nullable IngestState failure;
    private IngestContainer requiredContainer;
    private boolean hasOutput;
    private boolean hasTimedOut;
    private boolean isStopping;
    private long connectMillis;
    private long lastOutputMillis;
    private long stopDeadlineMillis;
    private long retryDelayMillis;
    private long maxPauseMillis;

    public CameraInput(
            EventLoop loop,
            CameraConnector connector,
            FeedSource source,
            IngestContainer container,
            Consumer<String> errorListener) {
        this.loop = loop;
        this.connector = connector;
        this.source = source;
        this.container = container;
        this.errorListener = errorListener;
        requiredContainer = container;
        options = new RemuxOptions(container, false, false);
        connectMillis = getNowMillis();
    }

    /** Returns another container than that of this input if the camera's codecs need it. No connection follows then. */
    public IngestContainer getRequiredContainer() {
        return requiredContainer;
    }

    /** Returns why the camera delivers nothing, or null if it does, or if the first connection is pending. */
    public @Nullable IngestState findFailure() {
        return connection != null && hasOutput && getNowMillis() - lastOutputMillis > getSilenceMillis()
                ? IngestState.CAMERA_SILENT
                : failure;
    }

    /** Returns whether bytes wait for the recorder. */
    public boolean hasBufferedBytes() {
        return connection != null && connection.hasBufferedBytes();
    }

    public boolean hasTimestampReset() {
        return connection != null && connection.hasTimestampReset();
    }

    /** Ends the input after the frames that have been received. */
    public void requestStop() {
        if (!isStopping) {
            isStopping = true;
            stopDeadlineMillis = getNowMillis() + STOP_TIMEOUT_MILLIS;
            if (connection != null) {
                connection.requestStop();
            }
            pollCamera();
        }
    }

    /** Ends the connection of an input that is no longer read. */
    public void abortInput() {
        isStopping = true;
        readableCallback = null;
        if (connection != null) {
            connection.abortConnection();
            connection = null;
        }
    }

    public void pollCamera() {
        long nowMillis = getNowMillis();
        CameraConnection current = connection;
        if (current == null) {
            if (isStopping) {
                notifyReader();
            } else if (requiredContainer == container && nowMillis >= connectMillis) {
                connectCamera();
            }
        } else if (current.hasBufferedBytes() || current.findOutcome() != null) {
            // A recorder that does not read is no silence of the camera.
            if (current.hasBufferedBytes()) {
                recordOutput();
            }
            notifyReader();
        } else if (nowMillis - lastOutputMillis
                > (hasOutput ? getSilenceTimeoutMillis() : FIRST_OUTPUT_TIMEOUT_MILLIS)) {
            hasTimedOut = true;
            current.abortConnection();
        } else if (isStopping && nowMillis > stopDeadlineMillis) {
            current.abortConnection();
        }
    }

    @Override
    public int peekBytes(ByteBuffer target) {
        CameraConnection current = connection;
        if (current == null) {
            return isStopping ? -1 : 0;
        }
        Outcome outcome = current.findOutcome();
        int byteCount = current.readBytes(target);
        if (byteCount > 0) {
            recordOutput();
            hasOutput = true;
            failure = null;
        }
        if (byteCount > 0 || outcome == null) {
            return byteCount;
        }
        connection = null;
        if (isStopping) {
            return -1;
        }
        scheduleRetry(outcome);
        return hasOutput ? GAP : 0;
    }

    @Override
    public void notifyWhenReadable(Runnable callback) {
        readableCallback = callback;
    }

    /** The longest pause decays with the time, so that one outage does not delay the detection of the next. */
    private void recordOutput() {
        long pauseMillis = getNowMillis() - lastOutputMillis;
        lastOutputMillis += pauseMillis;
        if (hasOutput) {
            maxPauseMillis =
                    Math.max(Math.min(pauseMillis, getSilenceTimeoutMillis()), maxPauseMillis - pauseMillis / 10);
        }
    }

    /** A camera with few frames, or with segments, is silent only after longer than its usual pause. */
    private long getSilenceMillis() {
        return Math.max(MIN_SILENCE_MILLIS, 3 * maxPauseMillis / 2);
    }

    private long getSilenceTimeoutMillis() {
        return source.getScheme().startsWith("http") ? HTTP_SILENCE_TIMEOUT_MILLIS : SILENCE_TIMEOUT_MILLIS;
    }

    private void connectCamera() {
        connectMillis = getNowMillis();
        lastOutputMillis = connectMillis;
        hasOutput = false;
        hasTimedOut = false;
        maxPauseMillis = 0;
        connection = connector.connectCamera(source, options, () -> loop.execute(this::pollCamera));
    }

    private void scheduleRetry(Outcome outcome) {
        long nowMillis = getNowMillis();
        boolean wasStable = hasOutput && nowMillis - connectMillis > MAX_RETRY_DELAY_MILLIS;
        retryDelayMillis = wasStable
                ? MIN_RETRY_DELAY_MILLIS
                : Math.clamp(2 * retryDelayMillis, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
        long delayMillis =
                outcome.state() == IngestState.PASSWORD_REFUSED ? PASSWORD_RETRY_DELAY_MILLIS : retryDelayMillis;
        connectMillis = nowMillis + loop.getRandom().nextLong(delayMillis / 2, delayMillis);
        RemuxOptions requiredOptions = outcome.requiredOptions();
        if (requiredOptions != null) {
            if (requiredOptions.omitsAudio() && !options.omitsAudio()) {
                errorListener.accept("the audio is not recorded: " + outcome.message());
            }
            // Without its audio the stream might fit another container, in which the audio would be tried again.
            requiredContainer = requiredOptions.omitsAudio() ? container : requiredOptions.container();
            options = new RemuxOptions(container, requiredOptions.usesArrivalTimes(), requiredOptions.omitsAudio());
            return;
        }
        options = new RemuxOptions(container, options.usesArrivalTimes(), false);
        if (hasTimedOut || (hasOutput && nowMillis - lastOutputMillis > getSilenceMillis())) {
            failure = IngestState.CAMERA_SILENT;
            errorListener.accept(
                    "the camera has sent no frame for %d s".formatted((nowMillis - lastOutputMillis) / 1000));
        } else {
            failure = outcome.state();
            errorListener.accept(outcome.message());
        }
    }

    private void notifyReader() {
        Runnable callback = readableCallback;
        readableCallback = null;
        if (callback != null) {
            callback.run();
        }
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
    }
}
