package io.leasefs.chunkserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealedSlice;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Receives report streams, checks their order and digests, and sends the commands that a test gives it. */
final class ScriptedMetadataServer {
    private final Map<String, ReportStream> streamsByName = new HashMap<>();

    ScriptedMetadataServer(SimulatedProcess process) {
        EventLoop loop = process.createLoop();
        process.listen(Protocols.REPORT, () -> loop, ReportStream::new);
    }

    /** Returns the latest stream of a chunk server, or null. */
    ReportStream getStream(String serverName) {
        return streamsByName.get(serverName);
    }

    /** What one connection has reported. */
    final class ReportStream implements ConnectionListener<ReportMessage> {
        final Map<ChunkId, ReplicaReport> replicas = new TreeMap<>();
        final List<FenceResult> fenceResults = new ArrayList<>();
        final List<CopyResult> copyResults = new ArrayList<>();
        final List<LeaseId> activeLeases = new ArrayList<>();
        ServerHello hello;
        ServerUsage usage;
        LogPosition seenPosition;
        long acceptedTerm;
        long rejectingTerm;
        boolean isComplete;

        private final Connection<ReportCommand> connection;

        ReportStream(Connection<ReportCommand> connection) {
            this.connection = connection;
        }

        void sendCommand(long term, ReportCommand.Builder command) {
            connection.send(command.setTerm(LeaderTerm.newBuilder().setTerm(term))
                    .setPosition(LogPosition.newBuilder().setIndex(100 * term))
                    .build());
        }

        ReplicaState getState(int chunkIndex) {
            ReplicaReport report = replicas.get(new ChunkId(TestPackets.FILE_ID, chunkIndex));
            return report == null ? ReplicaState.REMOVED : report.getState();
        }

        @Override
        public void onMessage(ReportMessage message, ByteBuf payload) {
            assertThat(message.hasHello()).isEqualTo(hello == null);
            seenPosition = message.getSeenPosition();
            switch (message.getBodyCase()) {
                case HELLO -> {
                    hello = message.getHello();
                    usage = hello.getUsage();
                    streamsByName.put(hello.getName(), this);
                    pullSlice();
                }
                case CHANGES -> message.getChanges().getReplicasList().forEach(this::applyReport);
                case SLICE -> applySlice(message.getSlice());
                case TERM_ACCEPTED -> acceptedTerm = message.getTermAccepted().getTerm();
                case TERM_REJECTED -> rejectingTerm = message.getTermRejected().getTerm();
                case FENCE_RESULTS ->
                    fenceResults.addAll(message.getFenceResults().getResultsList());
                case COPY_RESULT -> copyResults.add(message.getCopyResult());
                case SCAN_RESULT -> throw new AssertionError("unexpected report message " + message);
                case BODY_NOT_SET -> {}
            }
            // Like release 0.4.0, this server announces no interval, and expects either a body or a heartbeat.
            assertThat(message.hasHeartbeat()).isEqualTo(message.getBodyCase() == ReportMessage.BodyCase.BODY_NOT_SET);
            if (message.hasHeartbeat()) {
                usage = message.getHeartbeat().getUsage();
                activeLeases.addAll(message.getHeartbeat().getActiveLeasesList());
                if (isComplete) {
                    assertThat(message.getHeartbeat().getSealedDigest()).isEqualTo(computeDigest());
                }
                connection.send(ReportCommand.getDefaultInstance());
            }
        }

        @Override
        public void onClose(Failure cause) {}

        private void pullSlice() {
            connection.send(ReportCommand.newBuilder().setPullSliceCount(1).build());
        }

        private void applySlice(SealedSlice slice) {
            for (var reader = new SliceReader(slice); reader.readReplica(); ) {
                applyReport(ReplicaReport.newBuilder()
                        .setFileId(reader.getFileId())
                        .setChunkIndex(reader.getChunkIndex())
                        .setVersion(reader.getVersion())
                        .setState(ReplicaState.SEALED)
                        .build());
            }
            isComplete = slice.getIsLast();
            if (!isComplete) {
                pullSlice();
            }
        }

        private void applyReport(ReplicaReport report) {
            var chunkId = new ChunkId(report.getFileId(), report.getChunkIndex());
            if (report.getState() == ReplicaState.REMOVED) {
                replicas.remove(chunkId);
            } else {
                replicas.put(chunkId, report);
            }
        }

        private long computeDigest() {
            return replicas.entrySet().stream()
                    .filter(entry -> entry.getValue().getState() == ReplicaState.SEALED)
                    .mapToLong(entry -> entry.getKey().computeDigest())
                    .reduce(0, (left, right) -> left ^ right);
        }
    }
}
