package io.leasefs.ingest.camera;

import io.leasefs.ingest.camera.CameraConnection.Defect;
import io.leasefs.ingest.camera.CameraConnection.Outcome;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.ingest.camera.RemuxOptions.AudioMode;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.recorder.split.InputMonitor;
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

    /** Includes the analysis of the stream. */
    private static final long FIRST_FRAME_TIMEOUT_MILLIS = 30_000;

    /** For how long audio may arrive without the video that the camera offers. */
    private static final long VIDEO_TIMEOUT_MILLIS = 30_000;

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
    private Tracks expectedTracks;
    private @Nullable Tracks tracks;
    private @Nullable Defect defect;
    private @Nullable CameraConnection connection;
    private @Nullable Runnable readableCallback;
    private @Nullable IngestState failure;
    private IngestContainer requiredContainer;
    private boolean hasOutput;
    private boolean hasTimedOut;
    private boolean isStopping;
    private long connectMillis;
    private long lastOutputMillis;
    private long lastReadMillis;
    private long videoFrameCount;
    private long lastVideoMillis;
    private long millisWithoutVideo;
    private long stopDeadlineMillis;
    private long retryDelayMillis;
    private long maxPauseMillis;

    public CameraInput(
            EventLoop loop,
            CameraConnector connector,
            FeedSource source,
            CameraProfile profile,
            Consumer<String> errorListener) {
        this.loop = loop;
        this.connector = connector;
        this.source = source;
        this.errorListener = errorListener;
        options = profile.options();
        expectedTracks = profile.expectedTracks();
        container = options.container();
        requiredContainer = container;
        connectMillis = getNowMillis();
    }

    /** Returns another container than that of this input if the camera's codecs need it. No connection follows then. */
    public IngestContainer getRequiredContainer() {
        return requiredContainer;
    }

    /** Returns why the camera delivers nothing, or null if it does, or if the first connection is pending. */
    public @Nullable IngestState findFailure() {
        return connection != null && hasOutput && getNowMillis() - getLastFrameMillis() > getSilenceMillis()
                ? IngestState.CAMERA_SILENT
                : failure;
    }

    /** Returns whether bytes wait for the recorder. */
    public boolean hasBufferedBytes() {
        return connection != null && connection.hasBufferedBytes();
    }

    /** Returns why only a new connection can copy the camera's frames correctly. The present one delivers what it can. */
    public @Nullable String findDefect() {
        return defect == null ? null : defect.message();
    }

    /** Returns why a connection that delivers audio has no video. */
    public @Nullable String findMissingVideo() {
        if (connection == null || tracks == null || !expectedTracks.hasVideo()) {
            return null;
        }
        if (!tracks.hasVideo()) {
            return "the camera offers only audio, but had video before";
        }
        return millisWithoutVideo > VIDEO_TIMEOUT_MILLIS
                ? "the camera has sent audio but no video for %d s".formatted(VIDEO_TIMEOUT_MILLIS / 1000)
                : null;
    }

    /** Records that another receiver has had video from the camera. */
    public void expectVideo() {
        expectedTracks = new Tracks(true, expectedTracks.hasAudio());
    }

    /** Returns the profile for an input that replaces this one. */
    public CameraProfile getProfile() {
        RemuxOptions nextOptions = defect == null ? options : defect.requiredOptions();
        return new CameraProfile(retryAudio(nextOptions).withContainer(requiredContainer), expectedTracks);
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
        if (current != null) {
            inspectConnection(current);
        }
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
        } else if (nowMillis - getLastFrameMillis()
                > (hasOutput ? getSilenceTimeoutMillis() : FIRST_FRAME_TIMEOUT_MILLIS)) {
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
            // A pause of the whole camera, or of the recorder, is no absence of the video.
            millisWithoutVideo += Math.min(getNowMillis() - lastReadMillis, MIN_SILENCE_MILLIS);
            lastReadMillis = getNowMillis();
            recordOutput();
            hasOutput = true;
            failure = null;
        }
        if (byteCount > 0 || outcome == null) {
            return byteCount;
        }
        connection = null;
        defect = null;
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

    private void inspectConnection(CameraConnection current) {
        long frameCount = current.getVideoFrameCount();
        if (frameCount > videoFrameCount) {
            videoFrameCount = frameCount;
            lastVideoMillis = getNowMillis();
            millisWithoutVideo = 0;
        }
        if (defect == null) {
            defect = current.findDefect();
        }
        Tracks newTracks = current.findTracks();
        if (tracks != null || newTracks == null) {
            return;
        }
        tracks = newTracks;
        if (!newTracks.hasVideo() && !expectedTracks.hasVideo()) {
            errorListener.accept("the camera offers no video, so only its audio is recorded");
        }
        if (!newTracks.hasAudio() && expectedTracks.hasAudio() && defect == null) {
            // A user may have disabled the audio, so only one more connection asks for it.
            defect = new Defect("the camera no longer offers audio", options);
        }
        expectedTracks = new Tracks(expectedTracks.hasVideo() || newTracks.hasVideo(), newTracks.hasAudio());
    }

    /** The frames before the first key frame yield no output, but are no silence. */
    private long getLastFrameMillis() {
        return Math.max(
                lastOutputMillis,
                Math.min(lastVideoMillis, connectMillis + InputMonitor.MAX_CAMERA_KEY_FRAME_INTERVAL.toMillis()));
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
        if (connection != null
                && connection.isSegmented()
                && getNowMillis() - connectMillis < HTTP_SILENCE_TIMEOUT_MILLIS) {
            // The first segments arrive together, so the usual pause is unknown.
            return HTTP_SILENCE_TIMEOUT_MILLIS;
        }
        return Math.max(MIN_SILENCE_MILLIS, 3 * maxPauseMillis / 2);
    }

    private long getSilenceTimeoutMillis() {
        return source.getScheme().startsWith("http") ? HTTP_SILENCE_TIMEOUT_MILLIS : SILENCE_TIMEOUT_MILLIS;
    }

    private void connectCamera() {
        connectMillis = getNowMillis();
        lastOutputMillis = connectMillis;
        lastVideoMillis = connectMillis;
        videoFrameCount = 0;
        millisWithoutVideo = 0;
        tracks = null;
        hasOutput = false;
        hasTimedOut = false;
        maxPauseMillis = 0;
        connection = connector.connectCamera(source, options, () -> loop.execute(this::pollCamera));
    }

    private void scheduleRetry(Outcome outcome) {
        long nowMillis = getNowMillis();
        boolean lacksKeyFrame = lastVideoMillis - getLastFrameMillis() > MIN_SILENCE_MILLIS;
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
            options = requiredOptions.withContainer(container);
            return;
        }
        options = retryAudio(options);
        if (hasTimedOut && lacksKeyFrame) {
            failure = IngestState.BAD_STREAM;
            errorListener.accept(
                    "the camera has sent no key frame for %d s".formatted((nowMillis - lastOutputMillis) / 1000));
        } else if (hasTimedOut || (hasOutput && nowMillis - lastOutputMillis > getSilenceMillis())) {
            failure = IngestState.CAMERA_SILENT;
            errorListener.accept(
                    "the camera has sent no frame for %d s".formatted((nowMillis - lastOutputMillis) / 1000));
        } else {
            failure = outcome.state();
            errorListener.accept(outcome.message());
        }
    }

    private static RemuxOptions retryAudio(RemuxOptions options) {
        return options.omitsAudio() ? options.withAudioMode(AudioMode.COPY) : options;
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
