package io.leasefs.mount;

import static io.leasefs.testkit.Programs.runProgram;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.mount.fuse.FuseOperations;
import io.leasefs.mount.fuse.FuseSession;
import io.leasefs.protocol.FilePath;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the cluster between the computation of a reply and its arrival in the kernel. */
class MountRaceTest {
    private static final int SEEK_END = 2;

    /** By the name of an operation: what runs once, before its next reply. */
    private final Map<String, Executable> hooks = new ConcurrentHashMap<>();

    private EmbeddedCluster cluster;
    private LeaseFsClient client;
    private FuseSession session;
    private Path mount;

    @BeforeEach
    void mountCluster() throws Exception {
        cluster = new EmbeddedCluster(false);
        client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()));
        mount = Files.createDirectory(cluster.getDirectory().resolve("mount"));
        var fileSystem = new ClusterFileSystem(client, FilePath.ROOT, Long.MAX_VALUE, false);
        InvocationHandler handler = (_, method, arguments) -> {
            try {
                Object result = method.invoke(fileSystem, arguments);
                Executable hook = hooks.remove(method.getName());
                if (hook != null) {
                    hook.execute();
                }
                return result;
            } catch (InvocationTargetException error) {
                throw error.getCause();
            }
        };
        var operations = (FuseOperations)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {FuseOperations.class}, handler);
        session = FuseSession.mountDirectory(mount, operations, false, System.err::println);
    }

    @AfterEach
    void unmountCluster() throws Exception {
        try (EmbeddedCluster _ = cluster;
                LeaseFsClient _ = client) {
            runProgram("fusermount3", "-u", "-z", mount.toString());
            session.waitUntilUnmounted();
        }
    }

    @Test
    void openSucceedsIfFileIsReplacedAfterEveryLookup() throws Exception {
        replaceAfterEveryLookup(0);

        try (InputStream input = Files.newInputStream(mount.resolve("latest"))) {
            assertThat(input.readAllBytes()).containsExactly(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seekToEndIncludesFlushIfOlderLookupArrivesDuringIt(boolean isContentDelayed) throws Throwable {
        try (LeaseFsOutputStream output = client.createFile("/live");
                Arena arena = Arena.ofConfined()) {
            output.write(new byte[100]);
            output.flush();
            Path file = mount.resolve("live");
            Object descriptor = callFunction(
                    "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), arena.allocateFrom(file.toString()), 0);
            var lookupComputed = new CompletableFuture<Boolean>();
            var lookupReleased = new CompletableFuture<Boolean>();
            try {
                hooks.put("lookUpName", () -> {
                    lookupComputed.complete(true);
                    lookupReleased.join();
                });
                Thread lookup = Thread.ofPlatform().start(() -> file.toFile().canRead());
                lookupComputed.get();
                output.write(new byte[100]);
                output.flush();
                Thread restart = Thread.ofPlatform().unstarted(this::restartChunkServersAfterDelay);
                if (isContentDelayed) {
                    // The leader then knows the length.
                    output.close();
                    cluster.getChunkServers().forEach(ChunkServerNode::close);
                    restart.start();
                }
                hooks.put("getAttributes", () -> {
                    lookupReleased.complete(true);
                    lookup.join();
                });

                Object length = callFunction(
                        "lseek",
                        FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
                        descriptor,
                        0L,
                        SEEK_END);
                restart.join();
                assertThat(length).isEqualTo(200L);
            } finally {
                lookupReleased.complete(true);
                callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
            }
        }
    }

    private void restartChunkServersAfterDelay() {
        try {
            Thread.sleep(3000);
            cluster.restartChunkServers();
        } catch (IOException | InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }

    private void replaceAfterEveryLookup(int generation) throws Exception {
        try (LeaseFsOutputStream output = client.createFile("/latest", CreateOptions.DEFAULT.withOverwrite(true))) {
            output.write(generation);
        }
        hooks.put("lookUpName", () -> replaceAfterEveryLookup(generation + 1));
    }

    /** Java has no call that seeks to the end. */
    @SuppressWarnings("restricted")
    private static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments)
            throws Throwable {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                .invokeWithArguments(List.of(arguments));
    }
}
