package io.leasefs.benchmarks.emulation;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.write.ChunkPlacement;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The feeds of one session, each of which flushes once per second. Confined to the loop of its client. */
final class EmulatedIngestServer {
    private static final int TICKS_PER_SECOND = 10;

    /** As in the client's {@code SuspectServers}. */
    private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(10);

    final EventLoop loop;
    final MetadataClient client;
    final EmulatedChunkServers chunkServers;
    final FeedProgress progress;

    private final List<EmulatedFeed> feeds = new ArrayList<>();
    private final Map<Long, Long> suspicionNanosByStorageId = new LinkedHashMap<>();
    private Set<Long> suspectIds = Set.of();
    private long tickCount;

    EmulatedIngestServer(
            EventLoop loop, MetadataClient client, EmulatedChunkServers chunkServers, FeedProgress progress) {
        this.loop = loop;
        this.client = client;
        this.chunkServers = chunkServers;
        this.progress = progress;
    }

    /** Precedes {@link #startFlushes}. */
    void addFeed(int feedIndex) {
        feeds.add(new EmulatedFeed(this, feedIndex));
    }

    void startFlushes() {
        scheduleTick(loop.getNanoTime() + loop.getRandom().nextLong(TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND));
    }

    void forEachFeed(Consumer<EmulatedFeed> action) {
        feeds.forEach(action);
    }

    Set<Long> getSuspectIds() {
        if (suspectIds.size() != suspicionNanosByStorageId.size()) {
            suspectIds = Set.copyOf(suspicionNanosByStorageId.keySet());
        }
        return suspectIds;
    }

    /** Returns whether a member of {@code placement} is stopped. */
    boolean suspectStoppedMembers(ChunkPlacement placement) {
        boolean hasStoppedMember = false;
        for (long storageId : placement.memberIds()) {
            if (!chunkServers.isRunning(storageId)) {
                suspicionNanosByStorageId.put(storageId, loop.getNanoTime());
                hasStoppedMember = true;
            }
        }
        return hasStoppedMember;
    }

    private void scheduleTick(long dueNanos) {
        loop.schedule(Math.max(0, dueNanos - loop.getNanoTime()), () -> {
            long nowNanos = loop.getNanoTime();
            suspicionNanosByStorageId.values().removeIf(nanos -> nowNanos - nanos > SUSPICION_NANOS);
            for (int index = (int) (tickCount++ % TICKS_PER_SECOND); index < feeds.size(); index += TICKS_PER_SECOND) {
                feeds.get(index).writeFlush();
            }
            scheduleTick(dueNanos + TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND);
        });
    }
}
