package io.leasefs.benchmarks.fault;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.config.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A built-in fault of a local cluster, written as {@code START:KIND[:DURATION]}. */
public record FaultSpecification(Duration startTime, String kind, Duration duration) {
    private static final List<String> KINDS = List.of(
            "kill-leader",
            "pause-leader",
            "kill-follower",
            "pause-metadata-servers",
            "kill-chunk-server",
            "pause-chunk-server");
    private static final Duration DEFAULT_DURATION = Duration.ofSeconds(10);

    public FaultSpecification {
        checkArgument(KINDS.contains(kind), "the fault kind must be one of %s, got '%s'", KINDS, kind);
    }

    public static FaultSpecification parseSpecification(String text) {
        List<String> fields = Splitter.on(':').splitToList(text);
        checkArgument(fields.size() == 2 || fields.size() == 3, "expected START:KIND[:DURATION], got '%s'", text);
        Duration duration = fields.size() == 3 ? Units.parseDuration(fields.get(2)) : DEFAULT_DURATION;
        return new FaultSpecification(Units.parseDuration(fields.get(0)), fields.get(1), duration);
    }

    /** Returns the fault. {@code faultIndex} selects the chunk server, so that successive faults hit different ones. */
    public Fault createFault(LocalCluster cluster, int faultIndex) {
        return new Fault(startTime, kind, () -> injectFault(cluster, faultIndex));
    }

    private void injectFault(LocalCluster cluster, int faultIndex) throws IOException, InterruptedException {
        List<LocalNode> nodes = selectNodes(cluster, faultIndex);
        for (LocalNode node : nodes) {
            if (!node.isRunning()) {
                throw new IOException("cannot inject %s: %s is not running".formatted(kind, node));
            }
        }
        if (kind.startsWith("kill-")) {
            LocalCluster.killNodes(nodes);
            Thread.sleep(duration);
            cluster.startNodes(nodes);
            return;
        }
        for (LocalNode node : nodes) {
            node.pause();
        }
        Thread.sleep(duration);
        for (LocalNode node : nodes) {
            node.resume();
        }
    }

    private List<LocalNode> selectNodes(LocalCluster cluster, int faultIndex) throws IOException {
        return switch (kind) {
            case "kill-leader", "pause-leader" -> List.of(cluster.waitForLeader());
            case "kill-follower" -> {
                List<LocalNode> members = cluster.getMetadataServers();
                yield List.of(members.get((members.indexOf(cluster.waitForLeader()) + 1) % members.size()));
            }
            case "pause-metadata-servers" -> cluster.getMetadataServers();
            default ->
                List.of(cluster.getChunkServers()
                        .get(faultIndex % cluster.getChunkServers().size()));
        };
    }
}
