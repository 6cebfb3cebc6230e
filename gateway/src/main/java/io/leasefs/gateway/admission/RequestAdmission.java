package io.leasefs.gateway.admission;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpServer;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Limits the concurrent downloads, so that they leave capacity for uploads, and counts the uploads that a drain waits
 * for.
 */
public final class RequestAdmission {
    /** A drain lasts at least this long, so that a load balancer sees the failed readiness check. */
    private static final Duration READINESS_NOTICE_TIME = Duration.ofSeconds(2);

    public static final Duration KEY_FRAME_TIMEOUT = Duration.ofSeconds(5);

    private final int maxDownloadCount;
    private final Semaphore downloadPermits;
    private final Monitor uploadMonitor = new Monitor();
    private int uploadCount;
    private final Monitor.Guard hasNoUploads = uploadMonitor.newGuard(() -> uploadCount == 0);
    private int predictedUploadCount;
    private final Monitor.Guard hasNoPredictedUploads = uploadMonitor.newGuard(() -> predictedUploadCount == 0);
    private volatile boolean hasDrainTimedOut;
    private volatile boolean isDraining;
    private volatile boolean wasReadinessChecked;

    public RequestAdmission(int maxDownloadCount) {
        this.maxDownloadCount = maxDownloadCount;
        this.downloadPermits = new Semaphore(maxDownloadCount);
    }

    public int countDownloads() {
        return maxDownloadCount - downloadPermits.availablePermits();
    }

    /** Refuses a readiness check with status 503 during a drain. */
    public void checkReadiness() throws HttpStatusException {
        wasReadinessChecked = true;
        if (isDraining) {
            throw new HttpStatusException(HttpStatus.SERVICE_UNAVAILABLE_503, "the gateway is stopping");
        }
    }

    /** Runs {@code handler}, or refuses the request with status 503 if {@code max.downloads} is reached. */
    public void runDownload(HttpExchange exchange, HttpServer.RequestHandler handler) throws IOException {
        if (!downloadPermits.tryAcquire()) {
            throw new HttpStatusException(
                    HttpStatus.SERVICE_UNAVAILABLE_503,
                    "the gateway is at its limit of %d concurrent downloads".formatted(maxDownloadCount));
        }
        try {
            handler.handleRequest(exchange);
        } finally {
            downloadPermits.release();
        }
    }

    public void runUpload(HttpExchange exchange, HttpServer.RequestHandler handler) throws IOException {
        addUploads(1);
        try {
            handler.handleRequest(exchange);
        } finally {
            addUploads(-1);
        }
    }

    /** Makes the readiness check fail, and waits up to {@code timeout} for a load balancer to notice that. */
    public void announceDrain(Duration timeout) {
        isDraining = true;
        if (wasReadinessChecked) {
            Uninterruptibles.sleepUninterruptibly(Comparators.min(timeout, READINESS_NOTICE_TIME));
        }
    }

    /**
     * Returns whether the uploads ended within {@code timeout}. New requests on open connections are still served, because
     * ffmpeg would not notice the refusal of a short segment.
     */
    public boolean drainUploads(Duration timeout) {
        isDraining = true;
        boolean isDrained = uploadMonitor.enterWhenUninterruptibly(hasNoUploads, timeout);
        hasDrainTimedOut = !isDrained;
        if (isDrained || uploadMonitor.enterWhenUninterruptibly(hasNoPredictedUploads, KEY_FRAME_TIMEOUT)) {
            uploadMonitor.leave();
        }
        return isDrained;
    }

    public boolean isDraining() {
        return isDraining;
    }

    public boolean hasDrainTimedOut() {
        return hasDrainTimedOut;
    }

    /** Counts the uploads that end themselves before their next key frame once the drain has timed out. */
    public void addPredictedUploads(int count) {
        uploadMonitor.enter();
        try {
            predictedUploadCount += count;
        } finally {
            uploadMonitor.leave();
        }
    }

    private void addUploads(int count) {
        uploadMonitor.enter();
        try {
            uploadCount += count;
        } finally {
            uploadMonitor.leave();
        }
    }
}
