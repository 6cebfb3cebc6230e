package io.leasefs.metadata.overview;

import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.wire.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The known gateways on disk, so that one which is down stays listed when all metadata servers restart. They
 * serve only monitoring, so a failure is logged and ignored.
 */
public final class GatewayFile {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayFile.class);
    private static final Pattern LINE =
            Pattern.compile("(?:(running|stopped|forgotten) (\\d{1,18}) )?(.*)", Pattern.DOTALL);

    private final Path file;
    private final Executor executor;
    private volatile List<NodeStatus> latestGateways = List.of();

    public GatewayFile(Path file, Executor executor) {
        this.file = file;
        this.executor = executor;
    }

    public List<NodeStatus> readGateways() {
        try {
            return Files.exists(file)
                    ? Files.readAllLines(file).stream()
                            .map(GatewayFile::parseLine)
                            .toList()
                    : List.of();
        } catch (IOException error) {
            LOG.warn("Cannot read {}: {}", file, error.toString());
            return List.of();
        }
    }

    public void startWrite(List<NodeStatus> gateways) {
        latestGateways = gateways;
        executor.execute(this::writeLatestGateways);
    }

    private static NodeStatus parseLine(String line) {
        MatchResult fields = LINE.matcher(line).results().findFirst().orElseThrow();
        return NodeStatus.newBuilder()
                .setIsGateway(true)
                .setIsStopped("stopped".equals(fields.group(1)) || "forgotten".equals(fields.group(1)))
                .setIsForgotten("forgotten".equals(fields.group(1)))
                .setUpdateTimeMillis(Long.parseLong(Objects.requireNonNullElse(fields.group(2), "0")))
                .setName(fields.group(3))
                .build();
    }

    private static String formatLine(NodeStatus gateway) {
        String state = gateway.getIsForgotten() ? "forgotten" : gateway.getIsStopped() ? "stopped" : "running";
        return state + " " + gateway.getUpdateTimeMillis() + " " + gateway.getName();
    }

    private synchronized void writeLatestGateways() {
        try {
            List<String> lines =
                    latestGateways.stream().map(GatewayFile::formatLine).toList();
            Path temporaryFile = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), lines);
            DurableFiles.syncPath(temporaryFile);
            DurableFiles.renamePath(temporaryFile, file);
        } catch (IOException error) {
            LOG.warn("Cannot write {}: {}", file, error.toString());
        }
    }
}
