package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.primitives.Bytes;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * All members of an open chunk lose power, and each may lose acknowledged packets, which is beyond P1. The file must then keep every
 * byte that any replica has, or wait for an operator, or close with {@code end_unproven}. The mark must not replace a wait.
 */
final class ExcessDamageScenario {
    private static final String NAME = "P1-unproven-end";
    private static final String PATH = "/recording";
    private static final int MAX_FLUSH_COUNT = 6;
    private static final int MIN_FLUSH_BYTES = 100;
    private static final int MAX_FLUSH_BYTES = 3000;
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(20);

    private enum Fault {
        NONE,
        WIPE,
        ROLLBACK,
        FLIPPED_BIT,
        ZEROED_HEADER,
        ZEROED_PACKET
    }

    /** @param offset the start of the first packet that {@code fault} hits */
    private record Damage(Fault fault, long offset) {
        boolean invalidatesPacket(long startOffset) {
            return offset == startOffset && fault.compareTo(Fault.FLIPPED_BIT) >= 0;
        }

        boolean keepsPacket(long startOffset) {
            return fault != Fault.WIPE
                    && !invalidatesPacket(startOffset)
                    && (fault != Fault.ROLLBACK || startOffset < offset);
        }
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final List<Long> flushPoints = new ArrayList<>(List.of(0L));
    private final List<SimulatedDisk.Snapshot> snapshots = new ArrayList<>();
    private final List<Damage> damages = new ArrayList<>();
    private byte[] writtenBytes = {};
    private boolean isSyncProven;

    private ExcessDamageScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
    }

    /** Returns the outcome, for the statistics. */
    static String runScenario(Scheduler scheduler) throws LeaseFsException {
        var cluster =
                new SimulatedCluster(scheduler, ClusterOptions.DEFAULT.withServerCounts(1, Protocols.REPLICA_COUNT));
        cluster.startServers();
        var scenario = new ExcessDamageScenario(cluster);
        scenario.writeRecording();
        return scenario.checkRecovery(scenario.damageReplicas());
    }

    /** Each flush is one packet. A flush that does not wait for the previous one cannot state it as acknowledged. */
    private void writeRecording() throws LeaseFsException {
        checkSentHeaders();
        SimulatedClient client = cluster.createClient();
        SimulatedClient.BlockingWriter writer = client.createFile(PATH);
        writer.writeAndFlush(drawPayload());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getChunkServers()
                .forEach(server -> snapshots.add(server.getDisks().getFirst().takeSnapshot()));
        double waitProbability = scheduler.drawElement(List.of(0.0, 0.5, 1.0));
        for (int count = scheduler.getRandom().nextInt(1, MAX_FLUSH_COUNT); count > 0; count--) {
            writer.writeBytes(drawPayload());
            CompletableFuture<Long> flush = writer.getAsyncWriter().flush();
            if (count == 1 || scheduler.drawChance(waitProbability)) {
                cluster.waitForResult(flush);
            }
        }
        if (scheduler.drawChance(0.5)) {
            client.createFile("/other").writeAndFlush(new byte[1]);
            isSyncProven = true;
        }
        client.cutPower();
        cluster.getChunkServers().forEach(SimulatedNode::cutPower);
        if (scheduler.drawChance(0.8)) {
            // The leader then no longer knows the flushes that heartbeats have reported.
            cluster.getMetadataServers().forEach(SimulatedNode::cutPower);
        }
    }

    /** A recovery waits for the flush point that a header states, so the writer must have received its acknowledgement. */
    private void checkSentHeaders() {
        var acknowledgedFlushPoint = new LongAccumulator(Math::max, 0);
        cluster.getNetwork().observeDeliveries(envelope -> {
            if (envelope.message() instanceof PipelineResponse response
                    && cluster.getNode(envelope.destination()) instanceof SimulatedClient) {
                acknowledgedFlushPoint.accumulate(response.getAcknowledged().getFlushPoint());
            }
        });
        cluster.getNetwork().rewriteMessages(delivery -> {
            if (delivery.message() instanceof PipelineRequest request && request.hasAppend()) {
                ByteBuf packets = Unpooled.wrappedBuffer(delivery.payload());
                for (int index = 0; index < packets.writerIndex(); index += Packets.getPacketLength(packets, index)) {
                    checkInvariant(
                            Packets.getAcknowledgedFlushPoint(packets, index) <= acknowledgedFlushPoint.get(),
                            DurabilityChecker.NAME,
                            "the header at offset %d states a flush point that is not acknowledged",
                            Packets.getStartOffset(packets, index));
                }
            }
            return List.of(delivery);
        });
    }

    /** The payload starts with an intact packet of the same file and offset, as a replica of another lease would. */
    private byte[] drawPayload() {
        FileInode file = cluster.getFile(PATH);
        byte[] payload = cluster.generateBytes(scheduler.getRandom().nextInt(MIN_FLUSH_BYTES, MAX_FLUSH_BYTES));
        Packets.setHeader(
                Unpooled.wrappedBuffer(payload),
                0,
                new PacketHeader(file.id(), file.epoch() + 2, writtenBytes.length, 1, true));
        writtenBytes = Bytes.concat(writtenBytes, payload);
        flushPoints.add((long) writtenBytes.length);
        return payload;
    }

    /** Returns the greatest acknowledged flush point that the remaining packets state. */
    private long damageReplicas() {
        long commonOffset = drawPacketOffset();
        double flipProbability = scheduler.drawElement(List.of(0.2, 0.8));
        long acknowledgedFlushPoint = 0;
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            Fault fault = scheduler.drawChance(flipProbability)
                    ? Fault.FLIPPED_BIT
                    : scheduler.drawElement(List.of(Fault.values()));
            long offset = fault == Fault.ROLLBACK
                    ? flushPoints.get(1)
                    : scheduler.drawChance(0.9) ? commonOffset : drawPacketOffset();
            scheduler.writeTrace("FAULT %s at offset %d on %s", fault, offset, server);
            List<StoredPacket> packets = findPackets(server).stream()
                    .filter(packet -> packet.startOffset() == offset)
                    .toList();
            switch (fault) {
                case NONE -> {}
                case WIPE -> server.replaceDisks(server.getDisks());
                case ROLLBACK -> server.getDisks().getFirst().restoreSnapshot(snapshots.get(damages.size()));
                case FLIPPED_BIT -> packets.forEach(packet -> packet.flipBit(scheduler));
                case ZEROED_HEADER -> packets.forEach(packet -> packet.zeroBytes(Packets.HEADER_BYTES));
                case ZEROED_PACKET -> packets.forEach(packet -> packet.zeroBytes(packet.lengthBytes()));
            }
            damages.add(new Damage(fault, offset));
            acknowledgedFlushPoint = findPackets(server).stream()
                    .mapToLong(StoredPacket::acknowledgedFlushPoint)
                    .reduce(acknowledgedFlushPoint, Math::max);
        }
        return acknowledgedFlushPoint;
    }

    private long drawPacketOffset() {
        int packetCount = flushPoints.size() - 1;
        return flushPoints.get(
                scheduler.drawChance(0.4)
                        ? packetCount - 1
                        : scheduler.getRandom().nextInt(packetCount));
    }

    private List<StoredPacket> findPackets(SimulatedChunkServer server) {
        FileInode file = cluster.getFile(PATH);
        return StoredPacket.findPackets(server, file.id(), 0).stream()
                .filter(packet -> packet.epoch() == file.epoch())
                .toList();
    }

    private String checkRecovery(long acknowledgedFlushPoint) throws LeaseFsException {
        long intactLength = flushPoints.stream()
                .filter(offset -> damages.stream().noneMatch(damage -> damage.keepsPacket(offset)))
                .findFirst()
                .orElse(flushPoints.getLast());
        cluster.getServers().forEach(SimulatedNode::startProcess);
        SimulatedClient client = cluster.createClient();
        CompletableFuture<Long> recovery = client.getAsyncClient().recoverLease(PATH);
        scheduler.runUntil(recovery::isDone, RECOVERY_TIME);

        if (!cluster.isFileClosed(PATH)) {
            checkInvariant(
                    intactLength < writtenBytes.length,
                    "liveness",
                    "%s waits although all packets remain: %s",
                    PATH,
                    damages);
            checkInvariant(
                    cluster.waitForResult(client.getAsyncClient().getClusterStatus()).getAlertsList().stream()
                            .anyMatch(alert -> alert.getKind().equals("recovery_data_missing")),
                    NAME,
                    "%s waits without an alert: %s",
                    PATH,
                    damages);
            return "waits";
        }
        byte[] bytes = client.readFile(PATH);
        checkInvariant(
                Arrays.equals(bytes, Arrays.copyOf(writtenBytes, (int) intactLength)),
                "P1-durability",
                "%s has %d bytes, which are not the %d intact ones: %s",
                PATH,
                bytes.length,
                intactLength,
                damages);
        if (intactLength == writtenBytes.length) {
            return "complete";
        }
        checkInvariant(
                client.getStatus(PATH).isEndUnproven(), NAME, "%s lacks flushes and the mark: %s", PATH, damages);
        checkInvariant(
                intactLength >= acknowledgedFlushPoint,
                NAME,
                "%s closed at %d, although a header states the flush point %d",
                PATH,
                intactLength,
                acknowledgedFlushPoint);
        boolean isInvalidEverywhere = damages.stream()
                .allMatch(damage -> damage.fault() == Fault.WIPE || damage.invalidatesPacket(intactLength));
        boolean isMemberLost = damages.stream().anyMatch(damage -> damage.fault() == Fault.WIPE);
        checkInvariant(
                !isInvalidEverywhere || !(isMemberLost || isSyncProven),
                NAME,
                "%s closed at %d, where no interrupted write explains the replicas: %s",
                PATH,
                intactLength,
                damages);
        return "marked";
    }
}
