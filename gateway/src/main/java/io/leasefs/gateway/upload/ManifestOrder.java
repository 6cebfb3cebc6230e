package io.leasefs.gateway.upload;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.http.ArrivalOrder.Arrival;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.PauseDetector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Creates the files for the versions of a manifest one at a time, in the order of their arrival. The leader keeps the
 * version with the highest file id, and ffmpeg sends a version without waiting for the previous response. Thread-safe.
 */
final class ManifestOrder {
    private static final Duration MAX_WAIT = Duration.ofSeconds(60);

    interface Creation {
        UploadWriter createWriter() throws IOException;
    }

    private record PendingCreation(long sequenceNumber, CountDownLatch end) {}

    private final SetMultimap<String, PendingCreation> creationsByPath =
            MultimapBuilder.hashKeys().hashSetValues().build();

    UploadWriter createInOrder(String path, HttpExchange exchange, Creation creation) throws IOException {
        Arrival arrival = exchange.getArrival();
        var pending = new PendingCreation(arrival.getSequenceNumber(), new CountDownLatch(1));
        synchronized (this) {
            creationsByPath.put(path, pending);
        }
        try {
            arrival.confirmArrival();
            arrival.waitForEarlierArrivals();
            waitForEarlierCreations(
                    path, pending.sequenceNumber(), exchange.getClocks().pauses());
            return creation.createWriter();
        } finally {
            synchronized (this) {
                creationsByPath.remove(path, pending);
            }
            pending.end().countDown();
        }
    }

    private void waitForEarlierCreations(String path, long sequenceNumber, PauseDetector pauses)
            throws HttpStatusException {
        List<PendingCreation> creations;
        synchronized (this) {
            creations = List.copyOf(creationsByPath.get(path));
        }
        long deadlineNanos = pauses.getRunningNanos() + MAX_WAIT.toNanos();
        for (PendingCreation other : creations) {
            while (other.sequenceNumber() < sequenceNumber
                    && !Uninterruptibles.awaitUninterruptibly(
                            other.end(), Duration.ofNanos(deadlineNanos - pauses.getRunningNanos()))) {
                if (pauses.getRunningNanos() - deadlineNanos >= 0) {
                    throw new HttpStatusException(
                            HttpStatus.SERVICE_UNAVAILABLE_503,
                            "an earlier upload of %s has waited for the cluster for %d s"
                                    .formatted(path, MAX_WAIT.toSeconds()));
                }
            }
        }
    }
}
