package io.leasefs.mount;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/**
 * The manifests that an upload has recently removed between a lookup and its open. The kernel repeats such an open only once, so
 * their lookups read the content, and keep it here for the open. Thread-safe.
 */
final class ContendedManifests {
    private static final Duration ENTRY_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_NAME_COUNT = 10_000;
    private static final int MAX_CONTENT_BYTES = 64 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private record EntryName(long directoryId, String name) {}

    private final Cache<EntryName, Boolean> names = CacheBuilder.newBuilder()
            .expireAfterWrite(ENTRY_TIMEOUT)
            .maximumSize(MAX_NAME_COUNT)
            .build();
    private final Cache<Node.Identity, ByteBuffer> contents = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(ENTRY_TIMEOUT)
            .maximumWeight(MAX_CONTENT_BYTES)
            .weigher((Node.Identity _, ByteBuffer content) -> ENTRY_OVERHEAD_BYTES + content.limit())
            .build();

    void addName(long directoryId, String name) {
        names.put(new EntryName(directoryId, name), true);
    }

    boolean containsName(long directoryId, String name) {
        return names.getIfPresent(new EntryName(directoryId, name)) != null;
    }

    void putContent(Node.Identity identity, ByteBuffer content) {
        contents.put(identity, content);
    }

    Optional<ByteBuffer> findContent(Node.Identity identity) {
        return Optional.ofNullable(contents.getIfPresent(identity)).map(ByteBuffer::duplicate);
    }
}
