package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.FileStatus;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The head of an open chunk loses the disk with its replica, and then gets the delayed create request of an earlier attempt. Its
 * empty, continuous replica must answer neither a reader nor the recovery.
 */
final class LateCreateScenario {
    private static final String PATH = "/recording";
    private static final int MAX_FLUSH_BYTES = 10_000;
    private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration DISK_FAILURE_TIME = Duration.ofSeconds(8);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    private LateCreateScenario() {}

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        var cluster = new SimulatedCluster(
                scheduler,
                ClusterOptions.DEFAULT
                        .withServerCounts(1, Protocols.REPLICA_COUNT)
                        .withLayout(2, Protocols.REPLICA_COUNT)
                        .withSettings(
                                new MetadataSettings(64 << 10, LEASE_TIMEOUT, LEASE_TIMEOUT, LEASE_TIMEOUT),
                                ClusterOptions.DEFAULT.chunkServerSettings()));
        List<PipelineRequest> creates = new ArrayList<>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof PipelineRequest request && request.hasCreate()) {
                creates.add(request);
            }
        });
        cluster.startServers();
        byte[] bytes = cluster.generateBytes(scheduler.getRandom().nextInt(1, MAX_FLUSH_BYTES));
        SimulatedClient writerClient = cluster.createClient();
        writerClient.createFile(PATH).writeAndFlush(bytes);
        writerClient.cutPower();

        long fileId = cluster.getFile(PATH).id();
        long pipelineId = cluster.getFile(PATH).getOpenChunks().getFirst().getPipelineId();
        SimulatedChunkServer head = cluster.getPipeline(PATH).getFirst();
        StoredPacket.findPackets(head, fileId, 0).getFirst().disk().wipeDisk();
        cluster.runFor(DISK_FAILURE_TIME);
        sendEarlierAttempt(
                cluster,
                creates.stream()
                        .filter(request -> request.getCreate().getPipelineId() == pipelineId)
                        .findFirst()
                        .orElseThrow());
        // The leader then no longer knows a flush that a heartbeat has reported.
        cluster.getMetadataServers().getFirst().restartProcess();
        cluster.runFor(SETTLING_TIME);

        SimulatedClient readerClient = cluster.createClient();
        CompletableFuture<FileStatus> status = readerClient.getAsyncClient().getStatus(PATH);
        cluster.runFor(SETTLING_TIME);
        readerClient.recoverLease(PATH);
        checkInvariant(
                Arrays.equals(readerClient.readFile(PATH), bytes),
                DurabilityChecker.NAME,
                "%s lacks its flush after a late create",
                PATH);
        checkInvariant(
                cluster.waitForResult(status).length() == bytes.length,
                VisiblePrefixChecker.NAME,
                "the length of %s lacked its flush after a late create",
                PATH);
    }

    /** In the earlier attempt, the head of {@code request} was the tail. */
    private static void sendEarlierAttempt(SimulatedCluster cluster, PipelineRequest request) {
        List<ServerEndpoint> members = request.getCreate().getMembersList();
        CreateReplica.Builder create = request.getCreate().toBuilder()
                .setPipelineId(~request.getCreate().getPipelineId())
                .setAttempt(request.getCreate().getAttempt() - 1)
                .clearMembers()
                .addAllMembers(members.reversed())
                .setMemberIndex(Protocols.REPLICA_COUNT - 1);
        create.setGrant(SimulatedCredentials.signCreateGrant(create.build()));
        SimulatedProcess sender = cluster.getNetwork().addHost("delayed-sender").startProcess();
        sender.connect(
                        Protocols.PIPELINE,
                        members.getFirst().getAddress(),
                        sender.createLoop(),
                        new ConnectionListener<PipelineResponse>() {
                            @Override
                            public void onMessage(PipelineResponse response, ByteBuf payload) {}

                            @Override
                            public void onClose(Failure cause) {}
                        })
                .send(request.toBuilder().setCreate(create).build());
    }
}
