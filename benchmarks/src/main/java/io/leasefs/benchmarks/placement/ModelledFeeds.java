package io.leasefs.benchmarks.placement;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.Pipeline;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Recordings that each hold a few open chunks. Each new chunk replaces the oldest stored one, as retention does. */
final class ModelledFeeds {
    private static final double FEEDS_PER_SERVER = 3.6;
    private static final int OPEN_CHUNKS_PER_FEED = 4;

    /** A feed of 8 Mbit/s fills 64 MiB in this time. The placer's clock runs at that pace, whatever the number of chunks. */
    private static final long MILLIS_PER_CHUNK = 67_109;

    private record OpenChunk(List<ModelledServer> members, Pipeline pipeline) {}

    private final ModelledCluster cluster;
    private final RandomGenerator random;
    private final List<ArrayDeque<OpenChunk>> feeds;
    private long writtenChunkCount;

    ModelledFeeds(ModelledCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        feeds = Stream.generate(ArrayDeque<OpenChunk>::new)
                .limit(Math.round(cluster.members.size() * FEEDS_PER_SERVER))
                .toList();
    }

    /** Places chunks until {@code endCount} have been written since the start. */
    void writeChunks(ReplicaPlacer<ModelledServer> placer, long endCount) {
        for (; writtenChunkCount < endCount; writtenChunkCount++) {
            ArrayDeque<OpenChunk> feed = feeds.get(random.nextInt(feeds.size()));
            if (feed.size() == OPEN_CHUNKS_PER_FEED) {
                feed.remove().members.forEach(server -> server.openReplicaCount--);
            }
            AllocatePipeline.Builder request = AllocatePipeline.newBuilder();
            feed.forEach(chunk -> request.addOpenPipelines(chunk.pipeline));
            List<ModelledServer> members =
                    placer.placePipeline(request.build(), writtenChunkCount * MILLIS_PER_CHUNK / feeds.size(), random);
            Pipeline.Builder pipeline = Pipeline.newBuilder();
            for (ModelledServer member : members) {
                member.openReplicaCount++;
                pipeline.addMembers(member.endpoint);
            }
            feed.add(new OpenChunk(members, pipeline.build()));
            cluster.setHolders((int) (writtenChunkCount % cluster.chunks.length), members);
        }
    }

    /** Returns the number of connections between servers that the open chunks use. */
    int countLinks() {
        var links = new LongOpenHashSet();
        for (OpenChunk chunk : Iterables.concat(feeds)) {
            for (int position = 1; position < chunk.members.size(); position++) {
                links.add(((long) chunk.members.get(position - 1).index << Integer.SIZE)
                        | chunk.members.get(position).index);
            }
        }
        return links.size();
    }
}
