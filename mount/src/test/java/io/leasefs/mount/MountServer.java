package io.leasefs.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.reflect.Reflection;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.mount.fuse.FuseOperations;
import io.leasefs.mount.fuse.FuseSession;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;

/** The main class of a {@link MountProcess}. It prints a line once it has mounted, and then one for each error. */
final class MountServer {
    private MountServer() {}

    /** The arguments are the client's configuration file, the mount point, the largest cached length and the hooks' socket. */
    public static void main(String[] arguments) throws Exception {
        try (LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
            var fileSystem = new ClusterFileSystem(client, FilePath.ROOT, Long.parseLong(arguments[2]), false);
            FuseOperations operations = Reflection.newProxy(FuseOperations.class, (_, method, parameters) -> {
                try {
                    Object result = method.invoke(fileSystem, parameters);
                    runHook(arguments[3], method.getName());
                    return result;
                } catch (InvocationTargetException error) {
                    throw error.getCause();
                }
            });
            FuseSession session =
                    FuseSession.mountDirectory(Path.of(arguments[1]), operations, false, System.out::println);
            System.out.println("mounted");
            session.waitUntilUnmounted();
        }
    }

    /** The test closes the connection when its hook has returned. */
    private static void runHook(String socketPath, String operationName) throws IOException {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socketPath))) {
            channel.write(UTF_8.encode(operationName));
            channel.shutdownOutput();
            channel.read(ByteBuffer.allocate(1));
        }
    }
}
