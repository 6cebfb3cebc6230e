package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.repair.CopyAttempts;
import io.leasefs.metadata.repair.CopyRequest;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fences and copies of one open chunk of a file in recovery. An answer or a copy counts only while the stream that
 * reported it is open, so a server that restarts or dies is fenced again or drops out of the decision.
 */
final class ChunkRecovery {
    private static final long FENCE_RETRY_TIMEOUT_NANOS = 3_000_000_000L;
    private static final long SEALED_QUERY_RETRY_NANOS = 15_000_000_000L;

    private final LeaderScope scope;
    private final ChunkId chunkId;
    private final long pipelineId;
    private final long version;
    private final List<Member> members = new ArrayList<>();
    private final List<FinishedCopy> finishedCopies = new ArrayList<>();
    private final CopyAttempts copyAttempts = new CopyAttempts();
    private final FenceReplica.Builder fence;

    /** The query of damaged sealed replicas whose answers the members' answers complete. */
    private @Nullable ChunkRecovery sealedQuery;

    private long sealedEndOffset;
    private boolean hasLostSealedReplicas;

    ChunkRecovery(LeaderScope scope, long fileId, long version, AddChunk chunk) {
        this.scope = scope;
        this.version = version;
        chunkId = new ChunkId(fileId, chunk.getChunkIndex());
        pipelineId = chunk.getPipelineId();
        fence = FenceReplica.newBuilder().setPipelineId(pipelineId).setVersion(version);
        chunk.getMemberStorageIdsList().forEach(storageId -> members.add(new Member(storageId)));
    }

    /** Asks the {@code holders} of a sealed replica for its extent and last flush point. Those fences change no packet. */
    static ChunkRecovery createSealedQuery(
            LeaderScope scope, ChunkId chunkId, long version, List<ReportStream> holders) {
        AddChunk.Builder chunk =
                AddChunk.newBuilder().setChunkIndex(chunkId.chunkIndex()).setPipelineId(PipelineIds.MATCH_BY_VERSION);
        holders.forEach(holder -> chunk.addMemberStorageIds(holder.getStorageId()));
        return new ChunkRecovery(scope, chunkId.fileId(), version, chunk.build());
    }

    /** Returns a recovery that adds the unsealed replicas of {@code chunk} to the answers of this sealed query. */
    ChunkRecovery extendToPipeline(long pipelineVersion, AddChunk chunk) {
        var recovery = new ChunkRecovery(scope, chunkId.fileId(), pipelineVersion, chunk);
        recovery.sealedQuery = this;
        recovery.sealedEndOffset = getEvidence().answers().stream()
                .mapToLong(FenceResult::getSealedEndOffset)
                .reduce(sealedEndOffset, Math::max);
        return recovery;
    }

    /** Returns a query that asks the same sealed holders again, also for a packet at the end of the intact prefix. */
    ChunkRecovery repeatSealedQuery() {
        ChunkRecovery query = Objects.requireNonNullElse(sealedQuery, this);
        AddChunk.Builder chunk =
                AddChunk.newBuilder().setChunkIndex(chunkId.chunkIndex()).setPipelineId(PipelineIds.MATCH_BY_VERSION);
        query.members.forEach(member -> chunk.addMemberStorageIds(member.storageId));
        var repeated = new ChunkRecovery(scope, chunkId.fileId(), query.version, chunk.build());
        repeated.sealedEndOffset = sealedEndOffset;
        repeated.addProbeOffsets(query.fence.getProbeOffsetsList());
        findProbeOffset().ifPresent(repeated.fence::addProbeOffsets);
        return repeated;
    }

    /** Makes the holders of a damaged sealed replica look for an intact packet at each of {@code offsets}. */
    void addProbeOffsets(List<Long> offsets) {
        fence.addAllProbeOffsets(offsets);
    }

    private OptionalLong findProbeOffset() {
        return listUnansweredServers(true).isEmpty()
                ? getEvidence()
                        .findProbeOffset(Objects.requireNonNullElse(sealedQuery, this)
                                .fence
                                .getProbeOffsetsList())
                : OptionalLong.empty();
    }

    /** Returns the end of the longest damaged sealed replica, or 0 until {@link #extendToPipeline} has seen one. */
    long getSealedEndOffset() {
        return sealedEndOffset;
    }

    /** Returns whether a new sealed query may find more packets than the one that this recovery extends. */
    boolean needsNewSealedQuery() {
        return hasSealedQuery()
                && !getEvidence().isEndProven()
                && (findProbeOffset().isPresent()
                        || streamSealedHolders()
                                .anyMatch(member -> (!hasCurrentAnswer(member)
                                                || ((member.hasReadError() || !member.hasAnswered())
                                                        && scope.getNanos() - member.fenceNanos
                                                                >= SEALED_QUERY_RETRY_NANOS))
                                        && scope.directory().findResponsiveStream(member.storageId) != null));
    }

    /** Returns the members of the sealed query that this recovery extends. */
    private Stream<Member> streamSealedHolders() {
        return sealedQuery == null ? Stream.empty() : sealedQuery.members.stream();
    }

    private List<FenceResult> listSealedAnswers() {
        return streamSealedHolders()
                .filter(ChunkRecovery::hasCurrentAnswer)
                .map(member -> Objects.requireNonNull(member.answer))
                .toList();
    }

    private static boolean hasCurrentAnswer(Member member) {
        return member.answer != null && member.stream != null && !isGone(member.stream);
    }

    /** Makes the holders of a sealed replica ignore the flush points above {@code offset}. */
    void limitFlushPoint(long offset) {
        fence.setMaxFlushPoint(offset);
    }

    /**
     * An earlier restore can have sealed replicas of one version with different extents. This makes those that are too short
     * for {@code seal} mark themselves corrupt, and returns whether copies have made up for them.
     */
    boolean excludeShortReplicas(ChunkSeal seal) {
        List<Member> shortMembers =
                members.stream().filter(member -> member.isShort(seal)).toList();
        Progress requiredExtent = Progress.newBuilder()
                .setStartOffset(seal.getStartOffset())
                .setEndOffset(seal.getEndOffset())
                .build();
        if (!shortMembers.isEmpty() && !fence.getRequiredExtent().equals(requiredExtent)) {
            fence.setRequiredExtent(requiredExtent);
            shortMembers.forEach(Member::reset);
            fenceMembers();
            return false;
        }
        return !fence.getRequiredExtent().equals(requiredExtent)
                || listHolders(seal).size() >= Math.min(members.size(), Protocols.REPLICA_COUNT);
    }

    boolean isSealedQuery() {
        return pipelineId == PipelineIds.MATCH_BY_VERSION;
    }

    /** Returns whether this is a sealed query or extends one. */
    boolean hasSealedQuery() {
        return isSealedQuery() || sealedQuery != null;
    }

    /** Records that no sealed replica is reported. The answers say nothing about one that returns, so it needs a new query. */
    void recordLossOfSealedReplicas() {
        Objects.requireNonNullElse(sealedQuery, this).hasLostSealedReplicas = true;
    }

    boolean isSealedQueryOf(long sealedVersion, List<ReportStream> holders) {
        if (sealedQuery != null) {
            return sealedQuery.isSealedQueryOf(sealedVersion, holders);
        }
        return isSealedQuery()
                && !hasLostSealedReplicas
                && version == sealedVersion
                && members.stream()
                        .map(member -> member.storageId)
                        .toList()
                        .equals(holders.stream().map(ReportStream::getStorageId).toList());
    }

    long getVersion() {
        return version;
    }

    int getChunkIndex() {
        return chunkId.chunkIndex();
    }

    /** Drops the answers of closed streams, and fences each responsive member that has not stored the new version. */
    void fenceMembers() {
        finishedCopies.removeIf(copy -> isGone(copy.stream()));
        for (Member member : members) {
            if (member.stream != null && (isGone(member.stream) || hasRegainedReplica(member))) {
                member.reset();
            }
            ReportStream stream = scope.directory().findResponsiveStream(member.storageId);
            if ((member.hasAnswered() && !member.lacksVersion() && !member.hasReadError())
                    || stream == null
                    || (member.stream != null && scope.getNanos() - member.fenceNanos < FENCE_RETRY_TIMEOUT_NANOS)) {
                continue;
            }
            if (scope.commands().addFence(stream, chunkId, fence)) {
                if (member.stream == null) {
                    member.firstFenceNanos = scope.getNanos();
                }
                member.stream = stream;
                member.fenceNanos = scope.getNanos();
            }
        }
    }

    void recordAnswer(ReportStream stream, FenceResult answer) {
        // A sealed query and a fence of the pipeline can have the same version.
        if (answer.hasPipelineId() && answer.getPipelineId() != pipelineId) {
            if (sealedQuery != null) {
                sealedQuery.recordAnswer(stream, answer);
            }
            return;
        }
        // The answer to an earlier sealed query may lack the packet that this one probes for.
        if (answer.hasPipelineId() && !answer.getProbeOffsetsList().containsAll(fence.getProbeOffsetsList())) {
            return;
        }
        for (Member member : members) {
            if (member.stream == stream && answer.getVersion() == version) {
                // Sealed replicas of one version can differ in length after a restore, so none bounds the others.
                member.answer =
                        isSealedQuery() ? answer.toBuilder().clearIsContinuous().build() : answer;
            }
        }
    }

    /** The connection of a server that has lost power stays open for a minute, also after it is declared dead or removed. */
    private static boolean isGone(ReportStream stream) {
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
        if (sealedQuery != null) {
            sealedQuery.dropAnswer(stream);
        }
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
        List<FenceResult> answers = new ArrayList<>(listSealedAnswers());
        for (Member member : members) {
            if (member.answer != null) {
                answers.add(sealedQuery == null ? member.answer : markTailIfShort(member.answer));
            }
        }
        return new ChunkEvidence(
                chunkId.chunkIndex(), answers, listAwaitedServers().isEmpty());
    }

    /** An unsealed replica that ends before a sealed one may be rolled back, so its end proves nothing. */
    private FenceResult markTailIfShort(FenceResult answer) {
        long endOffset = answer.getDamage().getLaterExtentsList().stream()
                .mapToLong(Progress::getEndOffset)
                .reduce(answer.getDurable().getEndOffset(), Math::max);
        return endOffset >= getSealedEndOffset()
                ? answer
                : answer.toBuilder()
                        .clearIsContinuous()
                        .clearCommitted()
                        .setDamage(answer.getDamage().toBuilder().setTail(ReplicaDamage.Tail.DAMAGED))
                        .build();
    }

    /**
     * Returns the names of the members that have not answered and are not destroyed. A member is destroyed if the log
     * does not know it and it is not connected. A dead member or an offline disk may return, so it is awaited.
     */
    List<String> listAwaitedServers() {
        return Stream.concat(
                        members.stream().filter(member -> !member.hasAnswered()),
                        streamSealedHolders()
                                .filter(member -> !hasCurrentAnswer(member)
                                        || !member.hasAnswered()
                                        || (member.hasReadError() && !member.hasReplica())))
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
        List<Member> unansweredMembers = Stream.concat(
                        members.stream().filter(member -> member.answer == null),
                        streamSealedHolders().filter(member -> !hasCurrentAnswer(member)))
                .toList();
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

    /** Returns the responsive members that scan their replica at each fence after a read error: it is unsealed, or lacks its index. */
    List<ReportStream> listRescanningMembers() {
        return Stream.concat(
                        members.stream()
                                .filter(member -> member.needsRescan()
                                        || (!isSealedQuery() && member.hasReplica() && member.hasReadError())),
                        streamSealedHolders().filter(Member::needsRescan))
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
    void startCopy(FileInode file, ChunkSeal seal, CopyScheduler copies, Runnable onCopyEnd) {
        Progress extent = getEvidence().selectExtent();
        Member bestSource = members.stream()
                .filter(member -> member.holdsExtent(extent))
                .min(Comparator.comparing(Member::lacksVersion))
                .orElse(null);
        List<CopyRequest.Source> sources = new ArrayList<>();
        List<ServerState> excludedServers = new ArrayList<>(listHoldersOfOtherData(file));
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
                .setPipelineId(pipelineId)
                .build();
        copies.tryStartCopy(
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

    /**
     * Returns the servers whose replica of this chunk id has packets that did not come from this pipeline, or is sealed and intact.
     * A lost log's replica excludes no server that would keep it as a duplicate.
     */
    private List<ServerState> listHoldersOfOtherData(FileInode file) {
        return scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                .filter(replica -> replica.hasData() && !replica.isDuplicate())
                .filter(replica -> !replica.isKeptWhenDisplaced() || !file.isOfOtherLease(replica.getVersion()))
                .filter(replica -> isSealedQuery()
                        ? replica.getState() != ReplicaState.CORRUPT || replica.getVersion() != version
                        : replica.getState() != ReplicaState.UNSEALED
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
            return answer != null && answer.getIsPresent();
        }

        /** Returns whether another fence may find more packets. */
        boolean hasReadError() {
            return answer != null && answer.getDamage().getHasReadError();
        }

        boolean needsRescan() {
            return answer != null && answer.getNeedsRescan();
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

        /** Returns whether the member's sealed replica ends before {@code seal} does, or starts after it. */
        boolean isShort(ChunkSeal seal) {
            return answer != null
                    && answer.getIsPresent()
                    && !answer.hasDamage()
                    && !coversSeal(answer.getDurable(), seal);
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
