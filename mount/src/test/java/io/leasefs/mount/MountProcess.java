package io.leasefs.mount;

import static io.leasefs.testkit.Programs.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** A mount that a child JVM serves. A process that reads a mount which it serves can deadlock, and then survives SIGKILL. */
final class MountProcess implements AutoCloseable {
    private static final int BACKLOG = 1024;

    private final List<Throwable> hookFailures = new CopyOnWriteArrayList<>();
    private final ServerSocketChannel hookSocket = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private final ThrowingConsumer<String> hook;
    private final Path mountPoint;
    private final Process process;
    private List<String> errors = List.of();

    /** {@code hook} gets the name of each successful operation. The reply to the kernel waits until it returns. */
    MountProcess(EmbeddedCluster cluster, long maxCachedBytes, ThrowingConsumer<String> hook) throws IOException {
        this.hook = hook;
        mountPoint = Files.createDirectory(cluster.getDirectory().resolve("mount"));
        Path socketFile = cluster.getDirectory().resolve("hooks");
        hookSocket.bind(UnixDomainSocketAddress.of(socketFile), BACKLOG);
        Thread.ofPlatform().daemon().start(this::acceptConnections);
        process = new ProcessBuilder(createJavaCommand(
                        MountServer.class,
                        cluster.writeClientConfigFile().toString(),
                        mountPoint.toString(),
                        Long.toString(maxCachedBytes),
                        socketFile.toString()))
                .redirectError(Redirect.INHERIT)
                .start();
        assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("mounted");
    }

    static List<String> createJavaCommand(Class<?> mainClass, String... arguments) {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-ea",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--class-path",
                System.getProperty("java.class.path"),
                mainClass.getName()));
        command.addAll(List.of(arguments));
        return command;
    }

    Path getMountPoint() {
        return mountPoint;
    }

    /** After {@link #close}, returns the failures that programs saw as EIO. */
    List<String> getErrors() {
        return errors;
    }

    @Override
    public void close() throws IOException, InterruptedException {
        try (ServerSocketChannel _ = hookSocket) {
            runProgram("fusermount3", "-u", "-z", mountPoint.toString());
            // A mount namespace that another process has created meanwhile keeps the connection open.
            process.toHandle().destroy();
            assertThat(process.waitFor(Conditions.TIMEOUT))
                    .as("the mount has ended")
                    .isTrue();
            errors = process.inputReader(UTF_8).lines().toList();
        } finally {
            process.destroyForcibly();
        }
        assertThat(hookFailures).isEmpty();
    }

    private void acceptConnections() {
        try {
            while (true) {
                SocketChannel channel = hookSocket.accept();
                Thread.ofPlatform().daemon().start(() -> runHook(channel));
            }
        } catch (ClosedChannelException _) {
            // The mount has ended.
        } catch (IOException error) {
            hookFailures.add(error);
        }
    }

    private void runHook(SocketChannel channel) {
        try (channel) {
            hook.accept(new String(Channels.newInputStream(channel).readAllBytes(), UTF_8));
        } catch (Throwable error) {
            hookFailures.add(error);
        }
    }
}
