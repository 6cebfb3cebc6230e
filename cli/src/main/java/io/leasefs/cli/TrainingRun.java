package io.leasefs.cli;

import com.google.common.reflect.ClassPath;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.transport.TransportSecurity;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The run from which the JVM builds the launcher's ahead-of-time cache. It loads the classes that client commands need,
 * by running some of them against a server in this process that knows no path. It touches no cluster.
 */
public final class TrainingRun {
    private static final String CLUSTER_ID = "training";

    private TrainingRun() {}

    public static void main(String[] arguments) throws IOException {
        Path configFile = Files.createTempFile("leasefs-training-", ".properties");
        try (PortRange ports = PortRange.reservePorts(1);
                var loops = new EventLoopPool("training", 1);
                var network = new SocketNetwork(CLUSTER_ID, TransportSecurity.LOOPBACK_CLIENT)) {
            String address = ports.getBaseAddress();
            network.listen(Protocols.METADATA, loops.getLoops()::getFirst, EmptyNamespace::new);
            network.bindControlPlane(address, List.of());
            Files.writeString(configFile, "cluster.id=%s\nmetadata.addresses=%s\n".formatted(CLUSTER_ID, address));
            for (String command : List.of("ls", "stat", "cat", "du")) {
                Main.runCommand(command, "--config", configFile.toString(), "/file");
            }
            Main.runCommand("--help");
        } finally {
            Files.delete(configFile);
        }
        ClassPath.from(TrainingRun.class.getClassLoader()).getAllClasses().stream()
                .filter(type ->
                        Stream.of("io.leasefs.client.", "io.leasefs.protocol.").anyMatch(type.getName()::startsWith))
                .forEach(type -> {
                    var _ = type.load();
                });
        System.exit(0);
    }

    private record EmptyNamespace(Connection<MetadataResponse> connection)
            implements ConnectionListener<MetadataRequest> {
        @Override
        public void onMessage(MetadataRequest request, ByteBuf payload) {
            MetadataResponse.Builder response = MetadataResponse.newBuilder().setCallId(request.getCallId());
            if (!request.hasPing()) {
                response.setFailure(LeaseFsException.createFailure(ErrorCode.NOT_FOUND, "the namespace is empty"));
            }
            connection.send(response.build());
        }

        @Override
        public void onClose(Failure cause) {}
    }
}
