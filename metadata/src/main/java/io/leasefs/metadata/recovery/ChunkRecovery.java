package io.leasefs.metadata.recovery;

import io.leasefs.metadata.repair.CopyAttempts;
import io.leasefs.metadata.repair.CopyPriority;
import io.leasefs.metadata.repair.CopyRequest;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fences and copies of one open chunk of a file in recovery. An answer or a copy counts only while the stream that
 * reported it is open, so a server that restarts or dies is fenced again or drops out of the decision.
 */
final class ChunkRecovery {
    private static final long FENCE_RETRY_TIMEOUT_NANOS = 3_000_000_000L;

    private final LeaderScope scope;
    private final ChunkId chunkId;
    private final long pipelineId;
    private final long version;
    private final List<Member> members = new ArrayList<>();
    private final List<FinishedCopy> finishedCopies = new ArrayList<>();
    private final CopyAttempts copyAttempts = new CopyAttempts();

    ChunkRecovery(LeaderScope scope, long fileId, long version, AddChunk chunk) {
        this.scope = scope;
        this.version = version;
        chunkId = new ChunkId(fileId, chunk.getChunkIndex());
        pipelineId = chunk.getPipelineId();

        chunk.getMemberStorageIdsList().forEach(storageId -> members.add(new Member(storageId)));
    }

    int getChunkIndex() {
        return chunkId.chunkIndex();
    }

    /** Drops the answers of closed streams, and fences each responsive member that has not stored the new version. */
    void fenceMembers() {
        finishedCopies.removeIf(copy -> isStreamTerminated(copy.stream()));
        for (Member member : members) {
            if (member.stream != null && (isStreamTerminated(member.stream) || hasRegainedReplica(member))) {
                member.reset();
            }
            ReportStream stream = scope.directory().findResponsiveStream(member.storageId);
            if ((member.hasAnswered() && !member.lacksVersion() && !member.hasReadError())
                    || stream == null
                    || (member.stream != null && scope.getNanos() - member.fenceNanos < FENCE_RETRY_TIMEOUT_NANOS)) {
                continue;
            }
            if (scope.commands().addFence(stream, chunkId, pipelineId, version)) {
                if (member.stream == null) {
                    member.firstFenceNanos = scope.getNanos();
                }
                member.stream = stream;
                member.fenceNanos = scope.getNanos();
            }
        }
    }

    void recordAnswer(ReportStream stream, FenceResult answer) {
        for (Member member : members) {
            if (member.stream == stream && answer.getPipelineId() == pipelineId && answer.getVersion() == version) {
                member.answer = answer;
            }
        }
    }

    /** The connection of a server that has lost power stays open for a minute, also after it is declared dead or removed. */
    private static boolean isStreamTerminated(ReportStream stream) {
        return !stream.isOpen()
                || (!stream.isResponsive() && !stream.getServer().isMember());
    }

    /** Returns whether a member that answered without a replica now reports one, because a disk has returned. */
    private boolean hasRegainedReplica(Member member) {
        return member.answer != null
                && !member.hasReplica()
                && scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                        .anyMatch(replica -> replica.stream() == member.stream
                                && replica.getState() == ReplicaState.UNSEALED
                                && replica.report().getPipelineId() == pipelineId);
    }

    /** Forgets a replica that its server has lost since it answered or copied it. */
    void dropAnswer(ReportStream stream) {

        finishedCopies.removeIf(copy -> copy.stream() == stream);
        for (Member member : members) {
            if (member.stream == stream && member.hasReplica()) {
                member.reset();
            }
        }
    }

    /** Returns whether a responsive member was first fenced less than {@code timeoutNanos} ago and has not answered. */
    boolean expectsAnswer(long timeoutNanos) {
        return members.stream()
                .anyMatch(member -> member.answer == null
                        && member.stream != null
                        && member.stream.isResponsive()
                        && scope.getNanos() - member.firstFenceNanos < timeoutNanos);
    }

    ChunkEvidence getEvidence() {
        List<FenceResult> answers = members.stream()
                .map(member -> member.answer)
                .filter(Objects::nonNull)
                .toList();
        return new ChunkEvidence(
                chunkId.chunkIndex(), answers, listAwaitedServers().isEmpty());
    }

    /**
     * Returns the names of the members that have not answered and are not destroyed. A member is destroyed if the log
     * does not know it and it is not connected. A dead member or an offline disk may return, so it is awaited.
     */
    List<String> listAwaitedServers() {
        return members.stream()
                .filter(member -> !member.hasAnswered())
                .map(this::findAwaitedName)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Returns null if {@code member} is destroyed. */
    private @Nullable String findAwaitedName(Member member) {
        ChunkServerRecord record = scope.state().getChunkServers().findServer(member.storageId);
        if (record != null) {
            return record.getName();
        }
        ReportStream stream = scope.directory().findResponsiveStream(member.storageId);
        return stream == null ? null : stream.getServer().getHello().getName();
    }

    /** Returns the names of the members without any answer that are connected, or silent and not declared dead. */
    List<String> listUnansweredServers(boolean isResponsive) {
        List<Member> unansweredMembers =
                members.stream().filter(member -> member.answer == null).toList();
        Set<String> names = new LinkedHashSet<>();
        for (Member member : unansweredMembers) {
            ChunkServerRecord record = scope.state().getChunkServers().findServer(member.storageId);
            ReportStream stream = scope.directory().findResponsiveStream(member.storageId);
            if (isResponsive && stream != null) {
                names.add(stream.getServer().getHello().getName());
            } else if (!isResponsive && stream == null && record != null && !record.getIsDead()) {
                names.add(record.getName());
            }
        }
        return List.copyOf(names);
    }

    /** Returns the responsive members that scan their replica again at each fence, because of a read error. */
    List<ReportStream> listRescanningMembers() {
        return members.stream()
                .filter(member -> member.hasReplica() && member.hasReadError())
                .map(member -> Objects.requireNonNull(member.stream))
                .filter(stream -> stream.isOpen() && stream.isResponsive())
                .toList();
    }

    /** Returns the servers that are known to hold the extent of {@code seal} at the recovery's version. */
    List<ServerState> listHolders(ChunkSeal seal) {
        List<ServerState> holders = new ArrayList<>();
        for (Member member : members) {
            if (member.stream != null
                    && member.answer != null
                    && member.answer.getIsPresent()
                    && member.answer.getIsVersionDurable()
                    && coversSeal(member.answer.getDurable(), seal)) {
                holders.add(member.stream.getServer());
            }
        }
        for (FinishedCopy copy : finishedCopies) {
            if (coversSeal(copy.extent(), seal)
                    && !holders.contains(copy.stream().getServer())) {
                holders.add(copy.stream().getServer());
            }
        }
        return holders;
    }

    /**
     * Returns whether the extent of {@code seal} is as durable as a committed one: three servers have it, or each member that
     * has not lost its disk. A copy plus a lost member do not count as two, because the copy may be on that member's new
     * disk. A replica that lacks the version counts, because it serves reads and repair.
     */
    boolean isAsDurableAsCommitted(ChunkSeal seal) {
        Set<Long> holderIds = new HashSet<>();
        listHolders(seal).forEach(holder -> holderIds.add(holder.getStorageId()));
        members.stream()
                .filter(member -> holdsWithoutVersion(member, seal))
                .forEach(member -> holderIds.add(member.storageId));
        return holderIds.size() >= Protocols.REPLICA_COUNT
                || members.stream().allMatch(member -> holderIds.contains(member.storageId) || hasLostReplica(member));
    }

    private boolean hasLostReplica(Member member) {
        return !member.hasReplica() && (member.hasAnswered() || findAwaitedName(member) == null);
    }

    private boolean holdsWithoutVersion(Member member, ChunkSeal seal) {
        return member.answer != null && member.lacksVersion() && coversSeal(member.answer.getDurable(), seal);
    }

    /**
     * Tries to copy the selected extent to one more server. If no replica holds all of it, the copy merges the intact packets
     * of the damaged ones. After a failure the members are fenced again.
     */
    void startCopy(ChunkSeal seal, CopyScheduler copies, Runnable onCopyEnd) {
        Progress extent = getEvidence().selectExtent();
        Member bestSource = members.stream()
                .filter(member -> member.holdsExtent(extent))
                .min(Comparator.comparing(Member::lacksVersion))
                .orElse(null);
        List<CopyRequest.Source> sources = new ArrayList<>();
        List<ServerState> excludedServers = new ArrayList<>(listHoldersOfOtherData());
        for (Member member : members) {
            ServerState server = scope.directory().findServer(member.storageId);
            if (server == null) {
                continue;
            }
            if (!member.isReplaceable(seal, bestSource)) {
                excludedServers.add(server);
            }
            if (server.isResponsive() && (bestSource == null ? member.hasReplica() : member.holdsExtent(extent))) {
                sources.add(new CopyRequest.Source(server, chunkId.chunkIndex(), version));
            }
        }
        CopyReplica command = CopyReplica.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setVersion(version)
                .setExtent(extent)
                .setPacketEpoch(getEvidence().findPacketEpoch())
                .setPipelineId(pipelineId)
                .build();
        copies.tryStartCopy(
                CopyPriority.RECOVERY,
                new CopyRequest(command, sources, List.of(), listHolders(seal), excludedServers),
                copyAttempts,
                target -> {
                    if (target == null) {
                        members.forEach(Member::reset);
                    } else {
                        finishedCopies.add(new FinishedCopy(target, command.getExtent()));
                    }
                    onCopyEnd.run();
                });
    }

    /** Returns the servers whose replica of this chunk has packets of this lease that did not come from this pipeline. */
    private List<ServerState> listHoldersOfOtherData() {
        ChunkVersion recoveryVersion = ChunkVersion.of(version);
        return scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                .filter(replica -> replica.hasData() && !replica.isDuplicate())
                // A copy keeps the replica of another history as a duplicate.
                .filter(replica -> !replica.getChunkVersion().isOfOtherHistory(recoveryVersion))
                .filter(replica -> replica.getState() != ReplicaState.UNSEALED
                        || replica.report().getPipelineId() != pipelineId)
                .map(replica -> replica.stream().getServer())
                .toList();
    }

    private static boolean coversSeal(Progress extent, ChunkSeal seal) {
        return extent.getStartOffset() <= seal.getStartOffset() && extent.getEndOffset() >= seal.getEndOffset();
    }

    private record FinishedCopy(ReportStream stream, Progress extent) {}

    private static final class Member {
        final long storageId;

        /** The stream on which the fence was sent. */
        @Nullable
        ReportStream stream;

        @Nullable
        FenceResult answer;

        long firstFenceNanos;
        long fenceNanos;

        Member(long storageId) {
            this.storageId = storageId;
        }

        /** Returns whether the member's answer is final. One from a server whose disk is offline is not. */
        boolean hasAnswered() {
            return answer != null && !answer.getIsOffline();
        }

        boolean hasReplica() {
            return answer != null && answer.getIsPresent() && !answer.getIsLostWithJournal();
        }

        /** Returns whether another fence may find more packets. */
        boolean hasReadError() {
            return answer != null && answer.getDamage().getHasReadError();
        }

        /** Returns whether the member answered with a replica that will be stale, for lack of the new version. */
        boolean lacksVersion() {
            return answer != null && answer.getIsPresent() && !answer.getIsVersionDurable();
        }

        /**
         * Returns whether a copy may replace this member's replica: it is fenced, and too short or stale for {@code seal}.
         * A cluster of three servers has no copy target but the members.
         */
        boolean isReplaceable(ChunkSeal seal, @Nullable Member bestSource) {
            return answer != null
                    && !answer.getIsContinuous()
                    && (!coversSeal(answer.getDurable(), seal) || (lacksVersion() && !equals(bestSource)));
        }

        boolean holdsExtent(Progress extent) {
            return answer != null
                    && answer.getIsPresent()
                    && answer.getDurable().equals(extent);
        }

        void reset() {
            stream = null;
            answer = null;
        }
    }
}
