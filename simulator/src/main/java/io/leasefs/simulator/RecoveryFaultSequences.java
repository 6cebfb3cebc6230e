package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Series of faults that spend the whole {@link FaultBudget} on the replicas of one file, around its lease recovery. */
final class RecoveryFaultSequences {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final FaultInjector injector;
    private final FaultBudget budget;

    /** A held seal also holds back the renewals behind it. */
    private final boolean maySilenceClients;

    /** The members of each open chunk of the files whose writers these sequences have crashed. */
    private final Map<Long, List<List<SimulatedChunkServer>>> pipelinesByFileId = new HashMap<>();

    private final Map<Envelope.StreamKey, CreateReplica> createsByStream = new HashMap<>();
    private int remainingInterruptionCount;

    RecoveryFaultSequences(
            SimulatedCluster cluster, FaultInjector injector, FaultBudget budget, boolean maySilenceClients) {
        this.maySilenceClients = maySilenceClients;
        this.cluster = cluster;
        this.injector = injector;
        this.budget = budget;
        scheduler = cluster.getScheduler();
    }

    /** Starts one kind of sequence. */
    void startSequences() {
        switch (scheduler.getRandom().nextInt(cluster.getOptions().diskCount() > 1 ? 8 : 4)) {
            case 4, 5, 6, 7 -> repeatOnOpenChunk(this::hideIntactReplicas);
            case 1 -> repeatOnOpenChunk(this::damageDifferentPackets);
            default -> {
                remainingInterruptionCount = scheduler.getRandom().nextInt(1, 4);
                cluster.getNetwork().observeSends(this::observeSend);
                cluster.observeEdits((edit, _) ->
                        destroyDisksAfterRecovery(edit.getFinishRecovery().getFileId()));
            }
        }
    }

    private void observeSend(Envelope envelope) {
        if (!(envelope.message() instanceof PipelineRequest request)) {
            return;
        }
        Envelope.StreamKey stream = envelope.getStreamKey(request.getStreamId());
        if (request.hasCreate()) {
            createsByStream.put(stream, request.getCreate());
        }
        CreateReplica create = createsByStream.get(stream);
        if (request.hasAppend()
                && create != null
                && create.getMemberIndex() > 0
                && remainingInterruptionCount > 0
                && scheduler.drawChance(0.1)) {
            remainingInterruptionCount--;
            injector.scheduleWhileActive(
                    scheduler.drawChance(0.7) ? 0 : scheduler.drawLogUniform(100_000, 20_000_000),
                    () -> interruptAppend(create.getFileId(), cluster.getNode(envelope.destination())));
        }
    }

    /**
     * Stops a member while a packet is on its way there, and crashes the writer before or after its resend, often while no
     * leader can log a seal. The recovery then finds overlapping chunks, or a suffix that only two servers hold.
     */
    private void interruptAppend(long fileId, SimulatedNode member) {
        injector.injectFault(
                scheduler.drawElement(List.of(FaultKind.CRASH, FaultKind.POWER_LOSS)),
                member,
                drawMillis(3_000, 25_000));
        if (maySilenceClients && scheduler.drawChance(0.7)) {
            // The resend commits in the next chunk, but the log never learns of the switch.
            MessageRule heldSeals = cluster.getNetwork()
                    .holdMessages(Envelope.matchMessage(
                            MetadataRequest.class,
                            request ->
                                    request.getEdit().getSealChunks().getLease().getFileId() == fileId));
            scheduler.schedule(drawMillis(1_000, 12_000).toNanos(), heldSeals::removeRule);
        }
        if (scheduler.drawChance(0.7)) {
            cluster.findLeader()
                    .ifPresent(leader -> injector.injectFault(FaultKind.CRASH, leader, drawMillis(100, 3_000)));
        }
        injector.scheduleWhileActive(scheduler.drawLogUniform(2_000_000, 1_000_000_000), () -> {
            FileInode file = cluster.getCommittedState().getNamespace().findLiveFile(fileId);
            if (file != null) {
                pipelinesByFileId.put(
                        fileId,
                        file.getOpenChunks().stream().map(cluster::getMembers).toList());
                injector.crashWriter(fileId);
            }
        });
    }

    private void destroyDisksAfterRecovery(long fileId) {
        List<List<SimulatedChunkServer>> pipelines = pipelinesByFileId.remove(fileId);
        if (pipelines == null || pipelines.isEmpty()) {
            return;
        }
        var members = new ArrayList<>(pipelines.get(Math.min(pipelines.size() - 1, scheduler.drawChance(0.7) ? 0 : 1)));
        Collections.shuffle(members, scheduler.getRandom());
        members.sort(Comparator.comparing(member -> !member.isAlive()));
        injector.scheduleWhileActive(
                scheduler.drawLogUniform(100_000, 3_000_000_000L),
                () -> members.stream()
                        .limit(2)
                        .forEach(member -> injector.injectFault(FaultKind.DISK_WIPE, member, drawMillis(5, 5_000))));
    }

    private void repeatOnOpenChunk(BiConsumer<FileInode, List<SimulatedChunkServer>> sequence) {
        injector.scheduleWhileActive(scheduler.drawLogUniform(500_000_000, 5_000_000_000L), () -> {
            List<FileInode> files = cluster.listFilesWithOpenChunks();
            if (!files.isEmpty()) {
                FileInode file = scheduler.drawElement(files);
                var members =
                        new ArrayList<>(cluster.getMembers(file.getOpenChunks().getFirst()));
                Collections.shuffle(members, scheduler.getRandom());
                if (members.size() == Protocols.REPLICA_COUNT) {
                    sequence.accept(file, members);
                }
            }
            repeatOnOpenChunk(sequence);
        });
    }

    /** Damages or rolls back one replica, and restarts the other members while the disks with theirs are offline. */
    private void hideIntactReplicas(FileInode file, List<SimulatedChunkServer> members) {
        SimulatedChunkServer damagedMember = members.getFirst();
        injector.takeSnapshot(damagedMember);
        injector.scheduleWhileActive(scheduler.drawLogUniform(100_000_000, 2_000_000_000), () -> {
            List<StoredPacket> packets = findOpenPackets(damagedMember, file);
            if (packets.isEmpty() || !budget.tryDamageServer(damagedMember)) {
                return;
            }
            injector.crashWriter(file.id());
            if (scheduler.drawChance(0.3)) {
                scheduler.drawElement(packets).flipBit(scheduler);
            } else {
                injector.injectFault(FaultKind.DISK_ROLLBACK, damagedMember, drawMillis(5, 500));
            }
            for (SimulatedChunkServer member : members.subList(1, members.size())) {
                injector.injectFault(FaultKind.CRASH, member, drawMillis(5, 500));
                findOpenPackets(member, file).stream()
                        .reduce((_, last) -> last)
                        .ifPresent(
                                packet -> injector.injectDiskOutage(member, packet.disk(), drawMillis(8_000, 20_000)));
            }
        });
    }

    /** Damages a different packet on each member. The chunk is then recovered, or sealed by its writer. */
    private void damageDifferentPackets(FileInode file, List<SimulatedChunkServer> members) {
        var offsets = new ArrayList<>(findOpenPackets(members.getFirst(), file).stream()
                .map(StoredPacket::startOffset)
                .distinct()
                .toList());
        if (offsets.size() < members.size() || !budget.tryDamagePackets(members)) {
            return;
        }
        Collections.shuffle(offsets, scheduler.getRandom());
        if (scheduler.drawChance(0.7)) {
            injector.crashWriter(file.id());
        }
        for (SimulatedChunkServer member : members) {
            long offset = offsets.removeLast();
            findOpenPackets(member, file).stream()
                    .filter(packet -> packet.startOffset() == offset)
                    .forEach(packet -> packet.flipBit(scheduler));
            if (scheduler.drawChance(0.5)) {
                injector.injectFault(FaultKind.CRASH, member, drawMillis(5, 2_000));
            }
        }
    }

    private static List<StoredPacket> findOpenPackets(SimulatedChunkServer server, FileInode file) {
        return StoredPacket.findPackets(server, file.id(), file.extents().getLength());
    }

    private Duration drawMillis(int minimum, int maximum) {
        return Duration.ofMillis(scheduler.getRandom().nextInt(minimum, maximum));
    }
}
