package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test delays one step of a flush, and expects the trace to name it. */
class FlushTraceTest extends SimulatedClientFixture {
    private static final Duration SHORT_DELAY = Duration.ofMillis(15);

    private AsyncWriter writer;
    private List<SimulatedChunkServer> members;

    @BeforeEach
    void startWriter() throws IOException {
        writer = startRecording(writerClient, PATH);
        members = cluster.getMembers(cluster.getFile(PATH).getOpenChunks().getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void namesMemberWithSlowSync(int memberIndex) throws IOException {
        members.get(memberIndex).getDisks().forEach(disk -> disk.stallFor(SHORT_DELAY));

        assertCause(traceFlush(() -> {}), FlushPhase.SYNC, members.get(memberIndex));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void namesMemberBehindSlowLink(int memberIndex) throws IOException {
        SimulatedNode upstream = memberIndex == 0 ? writerClient : members.get(memberIndex - 1);
        MessageRule rule = cluster.getNetwork().holdMessages(matchAcknowledgementTo(upstream));

        FlushTrace trace = traceFlush(rule::removeRule);

        assertCause(trace, memberIndex == 0 ? FlushPhase.NETWORK : FlushPhase.FORWARDING, members.get(memberIndex));
    }

    @Test
    void namesMemberWhoseLoopWasPaused() throws IOException {
        members.get(1).pauseProcess();
        cluster.runFor(Duration.ofMillis(40));

        assertCause(traceFlush(members.get(1)::resumeProcess), FlushPhase.SERVER_LOOP, members.get(1));
    }

    @Test
    void namesSilentMemberBehindHedge() throws IOException {
        members.get(2).pauseProcess();

        assertCause(traceFlush(() -> {}), FlushPhase.HEDGE_DELAY, members.get(2));
    }

    @Test
    void chargesFirstFlushToLeader() throws IOException {
        writer = writerClient.createFile("/second").getAsyncWriter();
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        FlushTrace trace = traceFlush(() -> cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess));

        assertThat(trace.getNanos(FlushPhase.LEADER)).isGreaterThanOrEqualTo(SHORT_DELAY.toNanos());
        assertThat(trace.getNanos(FlushPhase.CREATION)).isPositive();
    }

    /** Runs {@code faultRemover} after {@link #SHORT_DELAY}, and checks that the phases add up to the wait. */
    private FlushTrace traceFlush(Runnable faultRemover) throws IOException {
        Duration startTime = getSimulatedTime();
        writeNext(writer, 1000);
        var wait = writer.flush().thenApply(length -> getSimulatedTime().minus(startTime));
        cluster.runFor(SHORT_DELAY);
        faultRemover.run();
        Duration expectedWait = cluster.waitForResult(wait);
        FlushTrace trace = writer.getLastFlushTrace().orElseThrow();
        assertThat(Duration.ofNanos(trace.getTotalNanos())).isEqualTo(expectedWait);
        return trace;
    }

    private static void assertCause(FlushTrace trace, FlushPhase expectedPhase, SimulatedChunkServer expectedServer) {
        assertThat(Arrays.stream(FlushPhase.values()).max(Comparator.comparingLong(trace::getNanos)))
                .as(trace.toString())
                .contains(expectedPhase);
        assertThat(trace.getSlowestServer()).startsWith(expectedServer.getHost().getName() + ":");
    }
}
