package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ScriptedMetadataServer.ReportStream;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.pipeline.PipelinePool;
import io.leasefs.protocol.pipeline.QueryStream;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.ReadPool;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.SealReplica;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Three pipeline members and a spare server, with two disks each, a scripted leader and a protocol-level client. */
final class ChunkServerFixture {
    static final long TERM = 1;
    static final long VERSION = 3;
    static final long PIPELINE_ID = 0xABCDEF;

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final SimulatedHost metadataHost = network.addHost("metadata");
    final SimulatedHost clientHost = network.addHost("client");
    final Server head;
    final Server middle;
    final Server tail;
    final Server spare;
    final List<Server> members;

    /** What reads and queries present. */
    AccessGrant readGrant = SimulatedCredentials.signReadGrant(FILE_ID);

    private final ScriptedMetadataServer metadataServer = new ScriptedMetadataServer(metadataHost.startProcess());
    private final SimulatedProcess client = clientHost.startProcess();
    private final PipelinePool pipelinePool = new PipelinePool(client.createLoop(), client);
    private final ReadPool readPool = new ReadPool(client.createLoop(), client, Duration.ofSeconds(5));
    private final ChunkServerSettings settings;

    ChunkServerFixture(ChunkServerSettings settings) {
        this.settings = settings;
        head = new Server("head");
        middle = new Server("middle");
        tail = new Server("tail");
        spare = new Server("spare");
        members = List.of(head, middle, tail);
    }

    CreateReplica.Builder describeCreate(int chunkIndex) {
        return CreateReplica.newBuilder()
                .setFileId(FILE_ID)
                .setChunkIndex(chunkIndex)
                .setVersion(VERSION)
                .setPacketVersion(Packets.VERSION)
                .setAttempt(5)
                .setPipelineId(PIPELINE_ID)
                .setCapacityBytes(16 << 20)
                .addAllMembers(members.stream().map(Server::getEndpoint).toList());
    }

    /** Returns once the pipeline is created or has failed. */
    Writer openWriter(CreateReplica.Builder create) {
        return openWriter(create, SimulatedCredentials.signCreateGrant(create.build()));
    }

    Writer openWriter(CreateReplica.Builder create, AccessGrant grant) {
        var writer = new Writer(create.setGrant(grant).build());
        waitUntil(() -> writer.isCreated || writer.failure != null);
        return writer;
    }

    /** Returns the open writer of a new chunk whose bytes up to {@code endOffset} are committed. */
    Writer writeChunk(int chunkIndex, long endOffset) {
        Writer writer = openWriter(describeCreate(chunkIndex));
        writer.sendRange(0, endOffset);
        waitUntil(() -> writer.acknowledged.getFlushPoint() == endOffset);
        return writer;
    }

    void writeSealedChunk(int chunkIndex, long endOffset) {
        writeChunk(chunkIndex, endOffset).stream.close();
        for (Server member : members) {
            assertThat(member.sealReplica(chunkIndex, VERSION, endOffset)).isEqualTo(ReplicaState.SEALED);
        }
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Duration.ofMinutes(1))).isTrue();
    }

    /** The client's end of a write stream. */
    final class Writer implements WriteStream.Listener {
        final WriteStream stream;
        Progress acknowledged = Progress.getDefaultInstance();
        final List<MemberStatus> delays = new ArrayList<>();
        Failure failure;
        boolean isCreated;

        Writer(CreateReplica create) {
            stream = pipelinePool.openWriteStream(create, this);
        }

        void sendPacket(long offset, int length, boolean isFlushPoint) {
            stream.appendPackets(TestPackets.createPacket(client.getAllocator(), offset, length, isFlushPoint));
        }

        void deferPacket(long offset, int length) {
            stream.appendPackets(TestPackets.createPacket(client.getAllocator(), offset, length, false), true);
        }

        /** Sends full packets, and a flush point at {@code endOffset}. */
        void sendRange(long startOffset, long endOffset) {
            for (long offset = startOffset; offset < endOffset; offset += Packets.MAX_PAYLOAD_BYTES) {
                int length = (int) Math.min(endOffset - offset, Packets.MAX_PAYLOAD_BYTES);
                sendPacket(offset, length, offset + length == endOffset);
            }
        }

        Failure waitForFailure() {
            waitUntil(() -> failure != null);
            return failure;
        }

        @Override
        public void onCreated() {
            isCreated = true;
        }

        @Override
        public void onMemberDelay(MemberStatus status) {
            delays.add(status);
        }

        @Override
        public void onAcknowledged(Progress progress) {
            acknowledged = progress;
        }

        @Override
        public void onFailure(Failure cause) {
            failure = cause;
        }
    }

    /** One chunk server with its host and disks. */
    final class Server {
        final SimulatedHost host;
        final List<SimulatedDisk> disks;
        SimulatedProcess process;

        /** The next start uses it as {@code journal.directory} unless it is null. */
        SimulatedDisk journalDisk;

        Server(String name) {
            host = network.addHost(name);
            disks = List.of(new SimulatedDisk(scheduler, name + "-0"), new SimulatedDisk(scheduler, name + "-1"));
            formatStorage();
            restartServer();
        }

        void formatStorage() {
            try {
                ChunkServer.formatStorage(
                        "cluster", disks.stream().map(SimulatedDisk::mountDisk).toList(), scheduler.getRandom());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Cuts the power, if it is on, starts the server, and waits for its complete report of verified replicas. */
        void restartServer() {
            restartWithoutVerification();
            waitUntil(() -> getReports().replicas.values().stream().noneMatch(ReplicaReport::getIsUnverified));
        }

        void restartWithoutVerification() {
            if (host.isRunning()) {
                host.cutPower();
            }
            // A power loss does not close connections, so the next read on an old one would fail.
            readPool.close();
            ReportStream oldStream = getReports();
            process = host.startProcess();
            EventLoop loop = process.createLoop();
            var config = new ChunkServerConfig(
                    "cluster",
                    host.getName(),
                    host.getAddress(),
                    "rack",
                    List.of(metadataHost.getAddress()),
                    List.of(),
                    null);
            CompletableFuture<Void> started = new ChunkServer(
                            loop,
                            List.of(process.createLoop()),
                            List.of(),
                            process,
                            process.getAllocator(),
                            process.attachDisks(disks),
                            journalDisk == null
                                    ? List.of()
                                    : Collections.nCopies(disks.size(), journalDisk.attachDisk(process)),
                            config,
                            settings,
                            SimulatedCredentials.GRANT_SIGNER)
                    .start();
            waitUntil(started::isDone);
            started.join();
            waitUntil(() -> getReports() != null && !getReports().equals(oldStream) && getReports().isComplete);
        }

        ReportStream getReports() {
            return metadataServer.getStream(host.getName());
        }

        ServerEndpoint getEndpoint() {
            return getReports().hello.getEndpoint();
        }

        List<String> listReplicaPaths(SimulatedDisk disk) {
            return disk.listFileSizes().keySet().stream()
                    .filter(path -> path.startsWith("replicas/"))
                    .toList();
        }

        long countReplicaFiles() {
            return disks.stream()
                    .mapToInt(disk -> listReplicaPaths(disk).size())
                    .sum();
        }

        /** Waits until the replicas' files hold what is only in a journal. */
        void destageReplicas() {
            scheduler.runFor(Duration.ofMinutes(3));
        }

        /** Flips a bit in the server's only replica file, after any open replica is destaged. */
        void flipBit(int position) {
            if (disks.stream().flatMap(disk -> listReplicaPaths(disk).stream()).allMatch(path -> path.contains("#"))) {
                destageReplicas();
            }
            assertThat(countReplicaFiles()).isOne();
            disks.forEach(disk -> listReplicaPaths(disk).forEach(path -> disk.flipBit(path, position)));
        }

        void waitForState(int chunkIndex, ReplicaState expectedState) {
            waitUntil(() -> getReports().getState(chunkIndex) == expectedState);
        }

        FenceResult fenceReplica(int chunkIndex, long pipelineId, long version) {
            ReportStream reports = getReports();
            reports.fenceResults.clear();
            reports.sendCommand(
                    TERM,
                    ReportCommand.newBuilder()
                            .addFences(FenceReplica.newBuilder()
                                    .setFileId(FILE_ID)
                                    .setChunkIndex(chunkIndex)
                                    .setPipelineId(pipelineId)
                                    .setVersion(version)));
            waitUntil(() -> !reports.fenceResults.isEmpty());
            return reports.fenceResults.getFirst();
        }

        ReplicaState sealReplica(int chunkIndex, long version, long endOffset) {
            waitForState(chunkIndex, ReplicaState.UNSEALED);
            getReports()
                    .sendCommand(
                            TERM,
                            ReportCommand.newBuilder()
                                    .addSeals(SealReplica.newBuilder()
                                            .setFileId(FILE_ID)
                                            .setChunkIndex(chunkIndex)
                                            .setVersion(version)
                                            .setEndOffset(endOffset)));
            waitUntil(() -> getReports().getState(chunkIndex) != ReplicaState.UNSEALED);
            return getReports().getState(chunkIndex);
        }

        ReplicaView queryReplica(int chunkIndex, long pipelineId) {
            return openQuery(chunkIndex, pipelineId, false).getFirst();
        }

        /** Returns a list that has the first view, and grows with each later one. */
        List<ReplicaView> openQuery(int chunkIndex, long pipelineId, boolean isWatch) {
            List<ReplicaView> views = new ArrayList<>();
            QueryReplica query = QueryReplica.newBuilder()
                    .setFileId(FILE_ID)
                    .setChunkIndex(chunkIndex)
                    .setPipelineId(pipelineId)
                    .setWatch(isWatch)
                    .setGrant(readGrant)
                    .build();
            pipelinePool.openQueryStream(getEndpoint(), query, new QueryStream.Listener() {
                @Override
                public void onView(ReplicaView view) {
                    views.add(view);
                }

                @Override
                public void onFailure(Failure failure) {
                    client.scheduleTask(0, () -> pipelinePool.openQueryStream(getEndpoint(), query, this));
                }
            });
            waitUntil(() -> !views.isEmpty());
            return views;
        }

        /** Reads and checks {@code [0, endOffset)}. Returns null, or the code of the first failure. */
        ErrorCode readChunk(int chunkIndex, long pipelineId, long version, long endOffset) {
            long[] nextOffset = {0};
            while (nextOffset[0] < endOffset) {
                var result = new CompletableFuture<ErrorCode>();
                ReadRequest.Builder request = ReadRequest.newBuilder()
                        .setFileId(FILE_ID)
                        .setChunkIndex(chunkIndex)
                        .setPipelineId(pipelineId)
                        .setVersion(version)
                        .setGrant(readGrant)
                        .setOffset(nextOffset[0])
                        .setLength((int) Math.min(endOffset - nextOffset[0], Protocols.MAX_READ_BYTES));
                readPool.readPackets(host.getAddress(), request, new ReadListener() {
                    @Override
                    public void onPackets(VerifiedPackets packets) {
                        nextOffset[0] = TestPackets.verifyContent(packets.buffer(), nextOffset[0]);
                        result.complete(null);
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        result.complete(failure.getCode());
                    }
                });
                waitUntil(result::isDone);
                if (result.join() != null) {
                    return result.join();
                }
            }
            return null;
        }
    }
}
