package io.leasefs.verification.blackbox.workload;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The S3 key that the clients currently compete for. It is replaced regularly, which bounds the checker's work. */
final class SharedObjects {
    private static final int MAX_OPERATION_COUNT = 60;
    private static final int MAX_UNKNOWN_COUNT = 3;
    private static final int VERSION_STEP_BYTES = 4099;

    /** One key, and the entity tags that clients have seen of its versions. */
    static final class SharedKey {
        final String path;
        final ConcurrentMap<Long, String> tagsByVersion = new ConcurrentHashMap<>();
        final AtomicInteger unknownCount = new AtomicInteger();
        volatile long lastSeenVersion;
        private final AtomicInteger versionCount = new AtomicInteger();
        private int operationCount;

        private SharedKey(String path) {
            this.path = path;
        }

        long allocateVersion() {
            return (long) VERSION_STEP_BYTES * versionCount.incrementAndGet();
        }
    }

    private final String directory;
    private int keyIndex;
    private SharedKey key;

    SharedObjects(String directory) {
        this.directory = directory;
        key = new SharedKey(directory + "/0");
    }

    /** Returns the key for one operation. */
    synchronized SharedKey pickKey() {
        if (key.operationCount++ >= MAX_OPERATION_COUNT || key.unknownCount.get() >= MAX_UNKNOWN_COUNT) {
            key = new SharedKey(directory + "/" + ++keyIndex);
        }
        return key;
    }
}
