package io.leasefs.metadata.report;

import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.SealReplica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** Batches a leader's commands into one message per server and turn of the loop, or per heartbeat if nobody waits for them. */
public final class CommandSender {
    private static final int MAX_ITEMS_PER_COMMAND = 4096;

    private record SealKey(long fileId, int chunkIndex, long version, long endOffset) {}

    /** The deferred seals of one stream whose effects cannot have been reported yet. */
    private static final class RecentSeals {
        Set<SealKey> sinceLastHeartbeat = new HashSet<>();
        Set<SealKey> inLastAnswer = Set.of();
    }

    private final EventLoop loop;
    private final MetadataState state;
    private final ServerDirectory directory;
    private final LeaderTerm term;
    private final Map<ReportStream, ReportCommand.Builder> pendingCommands = new LinkedHashMap<>();
    private final SequencedSet<ReportStream> urgentStreams = new LinkedHashSet<>();
    private final Map<ReportStream, RecentSeals> recentSealsByStream = new HashMap<>();
    private boolean isClosed;
    private boolean isSuspended;

    public CommandSender(EventLoop loop, MetadataState state, ServerDirectory directory, LeaderTerm term) {
        this.directory = directory;
        this.loop = loop;
        this.state = state;
        this.term = term;
    }

    /** Sends the term and the applied position, unless the stream is closed or congested. The server then sends its routine changes. */
    public void sendPosition(ReportStream stream) {
        addCommand(stream, _ -> {});
    }

    /** Adds a fence, as {@link #addCommand} does. */
    public boolean addFence(ReportStream stream, ChunkId chunkId, long pipelineId, long version) {
        FenceReplica.Builder fence = FenceReplica.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setPipelineId(pipelineId)
                .setVersion(version);
        return addCommand(stream, command -> command.addFences(fence));
    }

    /**
     * Lets {@code appender} add one item to the stream's next message.
     *
     * @return false if the stream is closed or congested; the caller tries again later
     */
    public boolean addCommand(ReportStream stream, Consumer<ReportCommand.Builder> appender) {
        if (!addDeferredCommand(stream, command -> appender.accept(command.clearIsDeferred()))) {
            return false;
        }
        if (urgentStreams.isEmpty()) {
            loop.execute(this::flushUrgentCommands);
        }
        urgentStreams.add(stream);
        return true;
    }

    /**
     * Like {@link #addCommand}, but the item waits for another command or the server's next heartbeat. Bulk work for
     * thousands of servers then costs the loop no further messages.
     */
    public boolean addDeferredCommand(ReportStream stream, Consumer<ReportCommand.Builder> appender) {
        if (isClosed || isSuspended || directory.isSuspended(stream.getServer()) || !stream.isWritable()) {
            return false;
        }
        ReportCommand.Builder command = pendingCommands.computeIfAbsent(
                stream, _ -> ReportCommand.newBuilder().setIsDeferred(true));
        appender.accept(command);
        if (countItems(command) >= MAX_ITEMS_PER_COMMAND) {
            flushCommands(stream);
        }
        return true;
    }

    /** Defers {@code seal}, unless an equal one still waits for a heartbeat, or its report does. */
    public void addDeferredSeal(ReportStream stream, SealReplica seal) {
        var key = new SealKey(seal.getFileId(), seal.getChunkIndex(), seal.getVersion(), seal.getEndOffset());
        RecentSeals seals = recentSealsByStream.get(stream);
        boolean isRepeated =
                seals != null && (seals.sinceLastHeartbeat.contains(key) || seals.inLastAnswer.contains(key));
        if (!isRepeated && addDeferredCommand(stream, command -> command.addSeals(seal))) {
            recentSealsByStream
                    .computeIfAbsent(stream, _ -> new RecentSeals())
                    .sinceLastHeartbeat
                    .add(key);
        }
    }

    /** Sends the deferred items of {@code stream}. */
    public void answerHeartbeat(ReportStream stream) {
        flushCommands(stream);
        recentSealsByStream.computeIfPresent(stream, (_, seals) -> {
            seals.inLastAnswer = seals.sinceLastHeartbeat;
            seals.sinceLastHeartbeat = new HashSet<>();
            return seals.inLastAnswer.isEmpty() ? null : seals;
        });
    }

    /** Drops the unsent items of a closed stream. */
    public void removeStream(ReportStream stream) {
        pendingCommands.remove(stream);
        recentSealsByStream.remove(stream);
    }

    /** While it is suspended, the sender refuses commands as if every stream were congested. */
    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    public boolean isSuspended() {
        return isSuspended;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Drops the unsent commands and refuses all later ones. */
    public void close() {
        isClosed = true;
        pendingCommands.clear();
    }

    private void flushUrgentCommands() {
        while (!urgentStreams.isEmpty()) {
            flushCommands(urgentStreams.removeFirst());
        }
    }

    private void flushCommands(ReportStream stream) {
        ReportCommand.Builder command = pendingCommands.remove(stream);
        if (command == null) {
            return;
        }
        stream.sendCommand(command.setTerm(term)
                .setPosition(state.getAppliedPosition())
                .setClusterVersion(state.getClusterVersion())
                .build());
    }

    private static int countItems(ReportCommand.Builder command) {
        return command.getSealsCount()
                + command.getFencesCount()
                + command.getDeletesCount()
                + command.getCopiesCount()
                + command.getScansCount()
                + command.getEndedPipelineIdsCount()
                + command.getVerificationsCount();
    }
}
