package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One feed in a cluster so large that its pipelines share neither servers nor connections. */
class LargeClusterWriterTest extends SimulatedClientFixture {
    private static final Duration ONE_SWITCH_TIMEOUT = Duration.ofMillis(200);
    private static final Duration RESERVE_PROBE_TIMEOUT = Duration.ofMillis(80);

    private final List<Envelope> pipelineMessages = new ArrayList<>();
    private AsyncWriter writer;

    LargeClusterWriterTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 60).withLayout(1, 10));
    }

    @BeforeEach
    void startFeed() throws IOException {
        writer = startRecording(writerClient, PATH);
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.protocol().equals(Protocols.PIPELINE)) {
                pipelineMessages.add(envelope);
            }
        });
    }

    @Test
    void slowNetworkOpensNoConnectionAndProbingEnds() throws IOException {
        cluster.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(25));

        for (int flushIndex = 0; flushIndex < 100; flushIndex++) {
            flushNext(writer, 100);
        }

        assertThat(pipelineMessages.stream().map(Envelope::connectionId).distinct())
                .hasSizeLessThanOrEqualTo(3 * Protocols.REPLICA_COUNT);
        assertThat(pipelineMessages.subList(pipelineMessages.size() * 2 / 3, pipelineMessages.size()))
                .noneMatch(Envelope.matchMessage(
                        PipelineRequest.class, request -> !request.hasAppend() && !request.hasHeartbeat()));
        assertThat(readerClient.getStatus(PATH).chunkCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void skipsReserveThatIsSilentToo(int memberIndex) throws IOException {
        getMembers(0).get(memberIndex).pauseProcess();
        getMembers(1).get(2 - memberIndex).pauseProcess();

        assertFlushCompletesWithin(ONE_SWITCH_TIMEOUT.plus(RESERVE_PROBE_TIMEOUT));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void usesReserveThatAnswersLateWithoutLeader(int memberIndex) throws IOException {
        SimulatedChunkServer lateServer = getMembers(1).get(memberIndex);
        List.of(getMembers(0).get(0), lateServer, getMembers(2).get(0)).forEach(SimulatedNode::pauseProcess);
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        writeNext(writer, 1000);
        CompletableFuture<Long> flush = writer.flush();
        cluster.runFor(ONE_SWITCH_TIMEOUT.plus(RESERVE_PROBE_TIMEOUT.multipliedBy(2)));

        lateServer.resumeProcess();
        cluster.runFor(RESERVE_PROBE_TIMEOUT);

        assertThat(flush).isCompletedWithValue(2000L);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
        assertContent(PATH, 2000);
    }

    @Test
    void createsChunkAtOnceIfEveryReserveIsSilent() throws IOException {
        for (int index = 0; index < 3; index++) {
            cluster.isolateNode(getMembers(index).get(index));
        }

        assertFlushCompletesWithin(ONE_SWITCH_TIMEOUT.plus(RESERVE_PROBE_TIMEOUT.multipliedBy(2)));
    }

    @Test
    void earlierSlowCreationsDoNotDelayRetryOfUrgentOne() throws IOException {
        for (int index = 0; index < 4; index++) {
            cluster.getChunkServers()
                    .forEach(server -> server.getDisks().forEach(disk -> disk.stallFor(Duration.ofSeconds(1))));
            AsyncWriter otherWriter = writerClient.createFile(PATH + index).getAsyncWriter();
            cluster.waitForResult(otherWriter.reserveChunks());
            cluster.runFor(Duration.ofSeconds(15));
        }
        var isolatedHeads = new ArrayList<SimulatedNode>();
        cluster.getNetwork().observeSends(envelope -> {
            if (isolatedHeads.isEmpty()
                    && envelope.message() instanceof PipelineRequest request
                    && request.hasCreate()) {
                isolatedHeads.add(cluster.getNode(envelope.destination()));
                cluster.isolateNode(isolatedHeads.getFirst());
            }
        });
        for (int index = 0; index < 3; index++) {
            cluster.isolateNode(getMembers(index).get(index));
        }

        assertFlushCompletesWithin(Duration.ofMillis(700));
        assertThat(isolatedHeads).hasSize(1);
    }

    @Test
    void leavesPipelineWhoseMembersCannotReachEachOther() throws IOException {
        List<SimulatedChunkServer> members = getMembers(0);
        cluster.getNetwork()
                .partitionHosts(
                        List.of(members.get(1).getHost()),
                        List.of(members.get(2).getHost()));

        assertFlushCompletesWithin(ONE_SWITCH_TIMEOUT);
    }

    @Test
    void clientThatIsCutOffBrieflyKeepsItsChunk() throws IOException {
        cluster.isolateNode(writerClient);
        writeNext(writer, 1000);
        CompletableFuture<Long> flush = writer.flush();
        cluster.runFor(Duration.ofMillis(700));

        assertThat(pipelineMessages)
                .filteredOn(envelope -> envelope.payloadLength() > 0)
                .hasSize(1);
        cluster.removePartitions();
        assertThat(cluster.waitForResult(flush)).isEqualTo(2000);
    }

    @Test
    void slowCreationOfReserveIsNotRepeated() throws IOException {
        List<SimulatedChunkServer> activeMembers = getMembers(0);
        cluster.getChunkServers().stream()
                .filter(server -> !activeMembers.contains(server))
                .forEach(server -> server.getDisks().forEach(disk -> disk.stallFor(Duration.ofSeconds(1))));

        List.of(getMembers(1).get(0), getMembers(2).get(0)).forEach(SimulatedChunkServer::crashProcess);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(pipelineMessages)
                .filteredOn(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasCreate))
                .hasSize(2 * Protocols.REPLICA_COUNT);
        assertFlushCompletesWithin(ONE_SWITCH_TIMEOUT);
    }

    @Test
    void clientsReplaceReservesOfLostDomainAtDifferentTimes() throws IOException {
        for (int index = 0; index < 60; index++) {
            startRecording(cluster.createClient(), PATH + index);
        }

        cluster.getChunkServers().stream()
                .filter(server -> server.getFailureDomain().equals("rack-1"))
                .forEach(SimulatedChunkServer::crashProcess);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.listFiles())
                .extracting(file -> file.lease().openChunks().size())
                .containsOnly(2, 3);
        cluster.runFor(Duration.ofSeconds(9));
        assertThat(cluster.listFiles())
                .extracting(file -> file.lease().openChunks().size())
                .containsOnly(3);
    }

    @Test
    void firstFlushOfRollOverAcrossFailoverOpensNoConnection() throws IOException {
        var connectionIds = new HashSet<Long>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.protocol().equals(Protocols.PIPELINE)
                    || envelope.source().equals(writerClient.getHost())) {
                connectionIds.add(envelope.connectionId());
            }
        });
        cluster.runFor(Duration.ofSeconds(40));
        Set<Long> earlierIds = Set.copyOf(connectionIds);
        cluster.waitForLeader().pauseProcess();

        cluster.waitForResult(writer.close());
        flushNext(writerClient.createFile("/next").getAsyncWriter(), 1000);

        assertThat(connectionIds).isEqualTo(earlierIds);
        cluster.runFor(Duration.ofMillis(500));
        assertThat(cluster.getFile("/next").getOpenChunks()).hasSize(3);
    }

    @Test
    void rollOverAllocatesWithItsCreateAndReusesEveryPipeline() throws IOException {
        var expectedPipelines = List.of(getMembers(2), getMembers(1), getMembers(0));
        var allocations = new ArrayList<Envelope>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request && request.hasAllocate()) {
                allocations.add(envelope);
            }
        });

        cluster.waitForResult(writer.close());
        flushNext(writerClient.createFile("/next").getAsyncWriter(), 1000);
        cluster.runFor(Duration.ofMillis(500));

        assertThat(cluster.getFile("/next").getOpenChunks())
                .map(cluster::getMembers)
                .isEqualTo(expectedPipelines);
        assertThat(allocations).hasSize(1);
        assertContent("/next", 1000);
    }

    @Test
    void rollOverOnSlowServersLogsOneChunkAndPostponesReserves() throws IOException {
        cluster.waitForResult(writer.close());
        cluster.getChunkServers()
                .forEach(server -> server.getDisks()
                        .forEach(disk -> disk.setLatency(Duration.ofMillis(250), Duration.ofMillis(251))));

        flushNext(writerClient.createFile("/next").getAsyncWriter(), 1000);
        cluster.runFor(Duration.ofMillis(900));

        assertThat(cluster.getFile("/next").chunkCount()).isOne();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getFile("/next").getOpenChunks()).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void fileThatIsWrittenLateReplacesItsFirstPipeline() throws IOException {
        SimulatedChunkServer inheritedTail = getMembers(2).getLast();
        cluster.waitForResult(writer.close());
        AsyncWriter nextWriter = writerClient.createFile("/next").getAsyncWriter();
        long tailStorageId = inheritedTail.getStorageId();
        inheritedTail.crashProcess();
        cluster.runFor(Duration.ofSeconds(5));
        var failedCreations = cluster.getNetwork()
                .dropMessages(Envelope.matchMessage(
                        PipelineRequest.class,
                        request -> request.getCreate().getMembersList().stream()
                                .anyMatch(member -> member.getStorageId() == tailStorageId)));

        flushNext(nextWriter, 1000);

        assertThat(failedCreations.getMatchCount()).isZero();
        assertContent("/next", 1000);
    }

    private List<SimulatedChunkServer> getMembers(int openChunkIndex) {
        return cluster.getMembers(cluster.getFile(PATH).lease().openChunks().get(openChunkIndex));
    }

    private void assertFlushCompletesWithin(Duration timeout) throws IOException {
        Duration startTime = getSimulatedTime();
        flushNext(writer, 1000);
        assertThat(getSimulatedTime().minus(startTime)).isLessThan(timeout);
        assertContent(PATH, 2000);
    }
}
