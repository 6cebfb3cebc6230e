package io.leasefs.metadata.report;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The replicas of new chunks whose first report is still in transit. A writer logs a chunk once all members have created
 * it, and their reports wait for a heartbeat. A server sends its changes before a heartbeat, so no report is in transit
 * after a heartbeat whose {@code seen_position} has reached the edit.
 */
final class PendingReports {
    private record LoggedChunk(ChunkId chunkId, LogPosition position) {}

    private final SetMultimap<ChunkId, ReportStream> streamsByChunk = MultimapBuilder.hashKeys()
            .linkedHashSetValues(Protocols.REPLICA_COUNT)
            .build();
    private final Map<ReportStream, Deque<LoggedChunk>> chunksByStream = new HashMap<>();

    void expectReport(ReportStream stream, ChunkId chunkId, LogPosition position) {
        // A stream that is ahead of a replay has delivered the report already.
        if (LogOrders.POSITION_ORDER.compare(stream.seenPosition, position) < 0) {
            streamsByChunk.put(chunkId, stream);
            chunksByStream.computeIfAbsent(stream, _ -> new ArrayDeque<>()).add(new LoggedChunk(chunkId, position));
        }
    }

    void recordReport(ReportStream stream, ChunkId chunkId) {
        streamsByChunk.remove(chunkId, stream);
    }

    void recordHeartbeat(ReportStream stream, LogPosition seenPosition) {
        Deque<LoggedChunk> chunks = chunksByStream.get(stream);
        while (chunks != null
                && !chunks.isEmpty()
                && LogOrders.POSITION_ORDER.compare(chunks.element().position(), seenPosition) <= 0) {
            streamsByChunk.remove(chunks.remove().chunkId(), stream);
        }
    }

    void removeStream(ReportStream stream, Consumer<ChunkId> lossListener) {
        Deque<LoggedChunk> chunks = chunksByStream.remove(stream);
        if (chunks != null) {
            for (LoggedChunk chunk : chunks) {
                if (streamsByChunk.remove(chunk.chunkId(), stream)) {
                    lossListener.accept(chunk.chunkId());
                }
            }
        }
    }

    Set<ReportStream> getStreams(ChunkId chunkId) {
        return streamsByChunk.get(chunkId);
    }
}
