package io.leasefs.metadata.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.NodeHeartbeat;
import io.leasefs.protocol.wire.NodeStatus;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The alerts about gateways, from the registries of two metadata servers on a simulated clock. */
class GatewayAlertTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final EventLoop loop =
            new SimulatedNetwork(scheduler).addHost("metadata").startProcess().createLoop();
    private List<NodeRegistry> registries = List.of();

    @TempDir
    private Path directory;

    @BeforeEach
    void restartServers() {
        registries = List.of(startRegistry("first"), startRegistry("second"));
    }

    @Test
    void silentGatewayIsCriticalOnlyIfItIsTheLast() {
        sendHeartbeat("a", false);
        scheduler.runFor(Duration.ofSeconds(11));
        sendHeartbeat("b", false);
        assertThat(listAlerts()).containsExactly("warning gateway_down");

        restartServers();
        scheduler.runFor(Duration.ofSeconds(11));
        assertThat(listAlerts()).containsExactly("critical gateway_down");

        scheduler.runFor(Duration.ofDays(8));
        assertThat(listAlerts()).containsExactly("critical no_gateway");
    }

    @Test
    void stopOfLastGatewayIsCriticalUntilOneStartsOrItIsForgotten() {
        assertThat(listAlerts()).isEmpty();
        sendHeartbeat("a", false);
        sendHeartbeat("b", false);
        sendHeartbeat("a", true);
        assertThat(listAlerts()).isEmpty();

        sendHeartbeat("b", true);
        restartServers();
        assertThat(listAlerts()).containsExactly("critical no_gateway");
        sendHeartbeat("c", false);
        assertThat(listAlerts()).isEmpty();

        sendHeartbeat("c", true);
        registries.getFirst().forgetNode("c");
        restartServers();
        assertThat(listAlerts()).isEmpty();
    }

    @Test
    void stopThatOneServerMissedRaisesNoAlert() {
        sendHeartbeat("a", false);
        scheduler.runFor(Duration.ofSeconds(1));
        registries.getFirst().recordHeartbeat(createHeartbeat("a", true));
        restartServers();
        scheduler.runFor(Duration.ofSeconds(11));
        sendHeartbeat("b", false);

        assertThat(listAlerts()).isEmpty();
    }

    private NodeRegistry startRegistry(String name) {
        var file = new GatewayFile(directory.resolve(name), Runnable::run);
        var registry = new NodeRegistry(loop);
        registry.restoreGateways(file.readGateways(), file::startWrite);
        return registry;
    }

    private void sendHeartbeat(String name, boolean isStopping) {
        scheduler.runFor(Duration.ofMillis(10));
        registries.forEach(registry -> registry.recordHeartbeat(createHeartbeat(name, isStopping)));
    }

    private static NodeHeartbeat createHeartbeat(String name, boolean isStopping) {
        return NodeHeartbeat.newBuilder()
                .setNode(NodeStatus.newBuilder().setName(name).setIsGateway(true))
                .setIsStopping(isStopping)
                .build();
    }

    private List<String> listAlerts() {
        var members = new ArrayList<MemberOverview>();
        for (NodeRegistry registry : registries) {
            ClusterStatus.Builder status = ClusterStatus.newBuilder();
            registry.describeNodes(status);
            members.add(MemberOverview.newBuilder().setStatus(status).build());
        }
        return new Diagnosis(members, Instant.ofEpochMilli(loop.getWallClockMillis()))
                .listFindings().stream()
                        .filter(finding -> finding.getAlert().getKind().contains("gateway"))
                        .map(finding -> (finding.getIsCritical() ? "critical " : "warning ")
                                + finding.getAlert().getKind())
                        .toList();
    }
}
