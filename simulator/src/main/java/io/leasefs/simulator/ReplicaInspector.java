package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Compares the replicas on the chunk servers with the committed files, without asking a metadata server. */
public final class ReplicaInspector {
    /** Checks the bytes that one replica holds from a file offset on. */
    public interface ByteChecker {
        void checkBytes(long fileId, long offset, byte[] bytes);
    }

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final ByteChecker byteChecker;
    private final SimulatedProcess process;

    public ReplicaInspector(SimulatedCluster cluster, ByteChecker byteChecker) {
        this.cluster = cluster;
        this.byteChecker = byteChecker;
        process = cluster.getNetwork().addHost("inspector").startProcess();
    }

    /** Describes a deviation from three intact replicas of every nonempty chunk and no other replica. */
    public Optional<String> findDeviation() {
        var liveChunkIds = new TreeSet<ChunkId>();
        for (FileInode file : cluster.listFiles()) {
            for (int chunkIndex = 0; chunkIndex < file.chunkCount(); chunkIndex++) {
                if (!file.extents().isEmpty(chunkIndex)) {
                    liveChunkIds.add(new ChunkId(file.id(), chunkIndex));
                }
            }
        }
        for (ChunkId chunkId : liveChunkIds) {
            List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(chunkId);
            if (holders.size() != Protocols.REPLICA_COUNT) {
                return Optional.of("chunk " + chunkId + " has current replicas on " + holders);
            }
        }
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            Map<ChunkId, ReplicaState> replicas = server.getReportedReplicas();
            for (Map.Entry<ChunkId, ReplicaState> replica : replicas.entrySet()) {
                if (replica.getValue() != ReplicaState.SEALED || !liveChunkIds.contains(replica.getKey())) {
                    return Optional.of(server + " keeps the garbage replica " + replica);
                }
            }
            if (!server.isDestroyed() && server.listReplicaFiles().size() != replicas.size()) {
                return Optional.of(server + " reports " + replicas + ", but stores " + server.listReplicaFiles());
            }
        }
        for (ChunkId chunkId : liveChunkIds) {
            for (SimulatedChunkServer server : cluster.listSealedReplicaHolders(chunkId)) {
                String problem = new ReplicaRead(chunkId).readReplica(server);
                if (problem != null) {
                    return Optional.of("the replica of chunk " + chunkId + " on " + server + " fails: " + problem);
                }
            }
        }
        return Optional.empty();
    }

    private final class ReplicaRead implements ConnectionListener<ReadResponse> {
        private final ChunkId chunkId;
        private final long version;
        private final long endOffset;
        private final List<CaptureMark> packetMarks = new ArrayList<>();
        private final List<CaptureMark> indexedMarks = new ArrayList<>();
        private long offset;
        private long marksOffset;
        private boolean isAnswered;
        private @Nullable String problem;

        ReplicaRead(ChunkId chunkId) {
            this.chunkId = chunkId;
            SealedExtents extents = cluster.getFile(chunkId.fileId()).extents();
            version = extents.getVersion(chunkId.chunkIndex());
            offset = extents.getStartOffset(chunkId.chunkIndex());
            marksOffset = offset;
            endOffset = extents.getEndOffset(chunkId.chunkIndex());
        }

        /** Returns null if {@code server} delivers the whole extent. Wrong bytes under a valid checksum violate P4. */
        @Nullable
        String readReplica(SimulatedChunkServer server) {
            Connection<ReadRequest> connection =
                    process.connect(Protocols.READ, server.getHost().getAddress(), process.createLoop(), this);
            while (offset < endOffset && problem == null) {
                long requestedOffset = offset;
                sendRequest(
                        connection, ReadRequest.newBuilder().setOffset(offset).setLength((int)
                                Math.min(endOffset - offset, Protocols.MAX_READ_BYTES)));
                if (offset == requestedOffset && problem == null) {
                    problem = "no bytes at offset " + offset;
                }
            }
            // One response holds a limited number of marks.
            while (problem == null && !packetMarks.isEmpty() && marksOffset < endOffset) {
                long requestedOffset = marksOffset;
                sendRequest(
                        connection,
                        ReadRequest.newBuilder().setOffset(marksOffset).setMarksEndOffset(endOffset));
                if (marksOffset <= requestedOffset && problem == null) {
                    problem = "no marks at offset " + requestedOffset;
                }
            }
            if (problem == null && !indexedMarks.equals(packetMarks)) {
                problem = "its index has " + indexedMarks + ", expected " + packetMarks;
            }
            connection.close();
            return problem == null ? findUnsummarizedMark() : problem;
        }

        private void sendRequest(Connection<ReadRequest> connection, ReadRequest.Builder request) {
            isAnswered = false;
            connection.send(request.setRequestId(offset + 1)
                    .setFileId(chunkId.fileId())
                    .setChunkIndex(chunkId.chunkIndex())
                    .setVersion(version)
                    .setGrant(SimulatedCredentials.signReadGrant(chunkId.fileId()))
                    .build());
            cluster.getScheduler().runUntil(() -> isAnswered, READ_TIMEOUT);
        }

        /** A timeline would hide a mark that no run of its file covers. The leader rounds times down to 10 ms. */
        private @Nullable String findUnsummarizedMark() {
            FileInode file = cluster.getFile(chunkId.fileId());
            List<CaptureRun> runs = file.listCaptureRuns();
            return packetMarks.stream()
                    .filter(mark -> mark.offset() < file.flushPoint()
                            && runs.stream()
                                    .noneMatch(run -> run.getStartOffset() <= mark.offset()
                                            && mark.offset() < run.getEndOffset()
                                            && CaptureRuns.overlapsRange(
                                                    run, mark.getEpochMillis() - 9, mark.getEpochMillis())))
                    .findFirst()
                    .map(mark -> "no run covers " + mark)
                    .orElse(null);
        }

        @Override
        public void onMessage(ReadResponse response, ByteBuf payload) {
            isAnswered = true;
            problem = response.hasFailure() ? response.getFailure().getMessage() : null;
            try {
                if (response.getMarksEndOffset() != 0) {
                    indexedMarks.addAll(
                            CaptureMarks.decodeFrom(payload.nioBuffer()).listMarks());
                    marksOffset = response.getMarksEndOffset();
                    return;
                }
                for (int index = 0; index < payload.writerIndex() && offset < endOffset; ) {
                    int packetLength = Packets.verifyPacket(payload, index, chunkId.fileId());
                    long packetStart = Packets.getStartOffset(payload, index);
                    CaptureTime time = Packets.findCaptureTime(payload, index);
                    if (time != null && !time.equals(WriterActor.createCaptureTime(packetStart))) {
                        problem = "the packet at offset %d has %s".formatted(packetStart, time);
                    }
                    int length = (int) (Math.min(endOffset, Packets.getEndOffset(payload, index)) - offset);
                    if (time != null && packetStart == offset && length > 0) {
                        packetMarks.add(new CaptureMark(packetStart, time));
                    }
                    if (packetStart <= offset && length > 0) {
                        int dataIndex = Packets.getPayloadIndex(payload, index) + (int) (offset - packetStart);
                        byteChecker.checkBytes(
                                chunkId.fileId(), offset, ByteBufUtil.getBytes(payload, dataIndex, length));
                        offset += length;
                    }
                    index += packetLength;
                }
            } catch (IOException error) {
                problem = error.getMessage();
            }
        }

        @Override
        public void onClose(Failure cause) {
            isAnswered = true;
            problem = cause.getMessage();
        }
    }
}
