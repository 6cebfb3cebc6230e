package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.primitives.Bytes;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One member is rolled back to the first flush of a chunk. Either the chunk is open and the other replicas are unavailable for
 * a while, so the recovery must wait. Or it is sealed and they are damaged in that flush, so the old replica must serve it.
 */
final class OldReplicaScenario {
    private static final String PATH = "/recording";
    private static final int MAX_FLUSH_BYTES = 10_000;

    private enum Outage {
        SERVER,
        DATA_DISK,
        JOURNAL_DISK
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedClient writerClient;
    private final List<SimulatedChunkServer> otherMembers;
    private final SimulatedChunkServer oldMember;

    private OldReplicaScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        writerClient = cluster.createClient();
        otherMembers = new ArrayList<>(cluster.getChunkServers());
        Collections.shuffle(otherMembers, scheduler.getRandom());
        oldMember = otherMembers.removeLast();
    }

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        var cluster = new SimulatedCluster(
                scheduler,
                ClusterOptions.DEFAULT
                        .withServerCounts(1, Protocols.REPLICA_COUNT)
                        .withLayout(2, Protocols.REPLICA_COUNT)
                        .withJournalDisk(scheduler.drawChance(0.5)));
        cluster.startServers();
        new OldReplicaScenario(cluster).rollBackMember();
    }

    private void rollBackMember() throws LeaseFsException {
        SimulatedClient.BlockingWriter writer = writerClient.createFile(PATH);
        byte[] firstBytes = drawBytes();
        byte[] laterBytes = drawBytes();
        writer.writeAndFlush(firstBytes);
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
        oldMember.listDevices().forEach(disk -> snapshots.put(disk, disk.takeSnapshot()));
        writer.writeAndFlush(laterBytes);
        boolean isSealed = scheduler.drawChance(0.3);
        if (isSealed) {
            writer.closeFile();
            cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        }
        writerClient.cutPower();
        cluster.getServers().forEach(SimulatedNode::cutPower);
        snapshots.forEach(SimulatedDisk::restoreSnapshot);
        if (isSealed) {
            damageFirstFlush();
        } else {
            hideOtherReplicas();
        }
        cluster.getServers().forEach(SimulatedNode::startProcess);

        SimulatedClient readerClient = cluster.createClient();
        readerClient.recoverLease(PATH);
        checkInvariant(
                Arrays.equals(readerClient.readFile(PATH), Bytes.concat(firstBytes, laterBytes)),
                DurabilityChecker.NAME,
                "%s lacks a flush after the rollback of %s",
                PATH,
                oldMember);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    private void damageFirstFlush() {
        otherMembers.stream()
                .flatMap(member -> findPackets(member).stream())
                .filter(packet -> packet.startOffset() == 0)
                .forEach(packet -> packet.flipBit(scheduler));
    }

    /** Lasts until the lease has expired and the absent servers are declared dead. One of the two may be wiped instead. */
    private void hideOtherReplicas() {
        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        oldMember.startProcess();
        for (SimulatedChunkServer member : otherMembers) {
            Outage outage = scheduler.drawElement(List.of(Outage.values()));
            if (member.equals(otherMembers.getFirst()) && scheduler.drawChance(0.2)) {
                scheduler.writeTrace("FAULT wipe of %s", member);
                member.replaceDisks(member.getDisks());
            } else {
                scheduler.writeTrace("FAULT outage of %s on %s", outage, member);
                if (outage == Outage.SERVER) {
                    continue;
                }
                selectDisk(member, outage).setFailed(true);
            }
            member.startProcess();
        }
        cluster.runFor(
                cluster.getOptions().metadataSettings().partitionHoldTimeout().plusSeconds(10));
        otherMembers.forEach(member -> member.listDevices().forEach(disk -> disk.setFailed(false)));
    }

    /** A replica that was never destaged has its packets only on the disk of its journal. */
    private SimulatedDisk selectDisk(SimulatedChunkServer member, Outage outage) {
        return outage == Outage.JOURNAL_DISK
                ? findPackets(member).getFirst().disk()
                : scheduler.drawElement(member.getDisks());
    }

    private List<StoredPacket> findPackets(SimulatedChunkServer member) {
        return StoredPacket.findPackets(member, cluster.getFile(PATH).id(), 0);
    }

    private byte[] drawBytes() {
        return cluster.generateBytes(scheduler.getRandom().nextInt(1, MAX_FLUSH_BYTES));
    }
}
