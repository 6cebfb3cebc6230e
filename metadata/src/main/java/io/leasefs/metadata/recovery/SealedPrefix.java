package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.repair.PartialReplicas;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The sealed chunks of a file that responsive servers hold, up to the first that they lack in whole or in part.
 *
 * @param endOffset the start of that missing chunk, or the sealed length
 * @param flushPoint the last flush point that is known to lie within the readable bytes of the missing chunk or before, or 0
 * @param mayGrow whether the missing chunk is on a silent server or an offline disk that is not declared dead
 */
record SealedPrefix(long endOffset, long flushPoint, boolean mayGrow) {
    static SealedPrefix measurePrefix(LeaderScope scope, FileInode file) {
        SealedExtents extents = file.extents();
        BitSet healthyChunks = scope.replicas().findHealthyChunks(file.id());
        for (int index = healthyChunks.nextClearBit(0);
                index < extents.getCount();
                index = healthyChunks.nextClearBit(index + 1)) {
            if (extents.isEmpty(index)) {
                continue;
            }
            var chunkId = new ChunkId(file.id(), index);
            List<ReportStream> holders = ChunkHolders.listHolders(scope.replicas(), file, index);
            if (holders.stream().anyMatch(ReportStream::isResponsive)) {
                continue;
            }
            List<TrackedReplica> sources = PartialReplicas.listSources(scope.replicas(), file, index);
            List<TrackedReplica> responsiveSources = sources.stream()
                    .filter(source -> source.stream().isResponsive())
                    .toList();
            long readableEndOffset = PartialReplicas.findCoveredEnd(responsiveSources, extents.getStartOffset(index));
            if (readableEndOffset < extents.getEndOffset(index)) {
                return new SealedPrefix(
                        extents.getStartOffset(index),
                        LongStream.concat(
                                        LongStream.of(file.flushPoint()),
                                        responsiveSources.stream()
                                                .mapToLong(source -> source.report()
                                                        .getDurable()
                                                        .getFlushPoint()))
                                .filter(offset -> offset <= readableEndOffset)
                                .reduce(0, Math::max),
                        scope.directory().getOfflineDisks().isReplicaAwaited(chunkId)
                                || Stream.concat(
                                                holders.stream(),
                                                sources.stream().map(TrackedReplica::stream))
                                        .anyMatch(holder -> !holder.isResponsive()
                                                && holder.getServer().isMember()));
            }
        }
        return new SealedPrefix(extents.getLength(), 0, false);
    }
}
