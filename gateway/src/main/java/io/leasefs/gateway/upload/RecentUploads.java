package io.leasefs.gateway.upload;

import io.leasefs.http.PauseDetector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Keeps a manifest from appearing before the segments that it names. ffmpeg uploads the manifest without waiting for the
 * response to a segment, and a player that fetched that segment early would get a part of it. Thread-safe.
 */
final class RecentUploads {
    /** An upload that lasts longer is a continuous recording, for which no manifest waits. */
    private static final Duration MAX_SEGMENT_UPLOAD_TIME = Duration.ofSeconds(5);

    /** One upload. Closing it releases the manifests that wait for it. */
    record Entry(CompletableFuture<Boolean> creation, CompletableFuture<Boolean> release) implements AutoCloseable {
        /**
         * Starts the timeout, once the file has been created. The creation does not count, because a missing leader
         * delays the manifest too.
         */
        void startTimeout(PauseDetector pauses) {
            creation.complete(true);
            Scheduler.Task timeout = pauses.scheduleTimeout(this::close, MAX_SEGMENT_UPLOAD_TIME);
            release.thenRun(timeout::cancel);
        }

        @Override
        public void close() {
            creation.complete(true);
            release.complete(true);
        }
    }

    private final ConcurrentNavigableMap<String, Entry> entriesByPathAndNumber = new ConcurrentSkipListMap<>();
    private final AtomicLong uploadCount = new AtomicLong();

    Entry addUpload(String path) {
        String key = path + '/' + uploadCount.incrementAndGet();
        var entry = new Entry(new CompletableFuture<>(), new CompletableFuture<>());
        entriesByPathAndNumber.put(key, entry);
        entry.release().thenRun(() -> entriesByPathAndNumber.remove(key));
        return entry;
    }

    /** Waits for the current uploads in and below the directory of {@code manifestPath}. */
    void waitForSegments(String manifestPath) {
        for (Entry entry : listSegments(manifestPath)) {
            entry.release().join();
        }
    }

    /** Waits until the leader has created or refused the files of those uploads. */
    void waitForCreations(String manifestPath) {
        for (Entry entry : listSegments(manifestPath)) {
            entry.creation().join();
        }
    }

    private List<Entry> listSegments(String manifestPath) {
        String directory = manifestPath.substring(0, manifestPath.lastIndexOf('/'));
        // '0' is the character after '/'.
        return List.copyOf(
                entriesByPathAndNumber.subMap(directory + '/', directory + '0').values());
    }
}
