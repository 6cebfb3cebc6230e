package io.leasefs.mount;

import static io.leasefs.mount.LibC.callFunction;
import static io.leasefs.testkit.Programs.runProgram;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.mount.fuse.ErrnoException;
import io.leasefs.mount.fuse.FuseOperations;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.SeededContent;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the cluster between the computation of a reply and its arrival in the kernel. */
class MountRaceTest {
    private static final int SEEK_END = 2;
    private static final int O_WRONLY = 1;

    /** Gives more than 1 MiB. */
    private static final int LARGE_MANIFEST_LINE_COUNT = 150_000;

    /** By the name of an operation: what runs once, before its next reply. */
    private final Map<String, Executable> hooks = new ConcurrentHashMap<>();

    /** By the name of an operation: what runs before each of its replies. */
    private final Map<String, Executable> repeatedHooks = new ConcurrentHashMap<>();

    private EmbeddedCluster cluster;
    private LeaseFsClient client;
    private MountProcess mountProcess;
    private Path mount;

    @BeforeEach
    void mountCluster() throws Exception {
        cluster = new EmbeddedCluster(false);
        client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()));
        mountProcess = new MountProcess(cluster, Long.MAX_VALUE, operationName -> {
            Executable hook = hooks.remove(operationName);
            if (hook != null) {
                hook.execute();
            }
            repeatedHooks.getOrDefault(operationName, () -> {}).execute();
        });
        mount = mountProcess.getMountPoint();
    }

    @AfterEach
    void unmountCluster() throws Exception {
        try (EmbeddedCluster _ = cluster;
                LeaseFsClient _ = client) {
            mountProcess.close();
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
                lookupComputed.get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                output.write(new byte[100]);
                output.flush();

                if (isContentDelayed) {
                    // The leader then knows the length.
                    output.close();
                    cluster.getChunkServers().forEach(ChunkServerNode::close);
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

                assertThat(length).isEqualTo(200L);
            } finally {
                lookupReleased.complete(true);
                callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
            }
        }
    }

    /** With 4,097 bytes, the last one is the first of its page. */
    @ParameterizedTest
    @ValueSource(ints = {200, 4097})
    void sendfileFailsOrIncludesFlushWhoseLastByteIsUnreadableAtTheOpen(int length) throws Throwable {
        byte[] content = new SeededContent(1).generateBytes(0, length);
        Path copy = cluster.getDirectory().resolve("copy");
        try (LeaseFsOutputStream output = client.createFile("/live")) {
            output.write(content, 0, 100);
            output.flush();
            try (FileChannel _ = FileChannel.open(mount.resolve("live"))) {
                output.write(content, 100, length - 100);
                output.flush();
                // The first lookup of the open learns the length.
                hooks.put("lookUpName", () -> {
                    output.close();
                    cluster.getChunkServers().forEach(ChunkServerNode::close);
                });
                hooks.put("openFile", cluster::restartChunkServers);

                long result = copyWithSendfile(mount.resolve("live"), copy);

                // A kernel whose sendfile needs the page cache copies nothing, and reports the error.
                assertThat(copy).hasBinaryContent(result == 0 ? content : new byte[0]);
                assertThat(mount.resolve("live")).hasBinaryContent(content);
            }
        }
    }

    @Test
    void sendfileCopiesClosedFile() throws Throwable {
        byte[] content = new SeededContent(1).generateBytes(0, 10_000);
        try (LeaseFsOutputStream output = client.createFile("/closed")) {
            output.write(content);
        }
        Path copy = cluster.getDirectory().resolve("copy");

        assertThat(copyWithSendfile(mount.resolve("closed"), copy)).isZero();

        assertThat(copy).hasBinaryContent(content);
    }

    /** A system call that copies from a page which cannot be read fails with EFAULT, where a load would raise SIGBUS. */
    @ParameterizedTest
    @ValueSource(ints = {200, 4097})
    void mappingOfLiveFileHasNoPaddedPage(int length) throws Throwable {
        try (LeaseFsOutputStream output = client.createFile("/live")) {
            output.write(new byte[length]);
            output.flush();
            Path copy = Files.createFile(cluster.getDirectory().resolve("copy"));

            List<String> lines = runProgram(MountProcess.createJavaCommand(
                                    MappedByteCopier.class, mount + "/live", Integer.toString(length), copy.toString())
                            .toArray(String[]::new))
                    .lines()
                    .toList();
            long address = Long.parseLong(lines.get(0));
            long result = Long.parseLong(lines.get(1));

            assertThat(address).isPositive();
            assertThat(result).isEqualTo(-1L);
        }
    }

    @Test
    void lookupConfirmsNameAfterResolvingOpenFile() throws Exception {
        var inodeClient = new InodeClient(client) {
            @Override
            public FileStatus getProvenFileStatus(long fileId) throws IOException {
                client.renamePath("/live", "/renamed", false);
                client.createDirectory("/live", false);
                return super.getProvenFileStatus(fileId);
            }
        };
        var fileSystem = new ClusterFileSystem(client, inodeClient, FilePath.ROOT, Long.MAX_VALUE, false);
        try (LeaseFsOutputStream output = client.createFile("/live")) {
            output.write(1);
            output.flush();

            assertThat(fileSystem
                            .lookUpName(FuseOperations.ROOT_NODE_ID, "live")
                            .isDirectory())
                    .isTrue();
        }
    }

    /** 16 reads exceed the kernel's default limit of background requests, and 200 exceed the idle threads. */
    @ParameterizedTest
    @ValueSource(ints = {16, 200})
    void blockedReadsDoNotDelayAnotherFile(int readerCount) throws Exception {
        int strideBytes = 32 << 10;
        try (LeaseFsOutputStream blocked = client.createFile("/blocked");
                LeaseFsOutputStream healthy = client.createFile("/healthy")) {
            blocked.write(new byte[(readerCount + 1) * strideBytes]);
            healthy.write(7);
        }
        var readsBlocked = new CountDownLatch(readerCount);
        var readsReleased = new CountDownLatch(1);
        repeatedHooks.put("readFile", () -> {
            readsBlocked.countDown();
            readsReleased.await();
        });
        try (var readers = Executors.newCachedThreadPool()) {
            try {
                for (int index = 1; index <= readerCount; index++) {
                    int offset = index * strideBytes;
                    var _ = readers.submit(() -> {
                        try (FileChannel file = FileChannel.open(mount.resolve("blocked"))) {
                            return file.read(ByteBuffer.allocate(1), offset);
                        }
                    });
                }
                assertThat(readsBlocked.await(20, TimeUnit.SECONDS))
                        .as("every read reaches the mount")
                        .isTrue();
                repeatedHooks.clear();

                assertThat(readers.submit(() -> Files.readAllBytes(mount.resolve("healthy")))
                                .get(20, TimeUnit.SECONDS))
                        .containsExactly(7);
            } finally {
                readsReleased.countDown();
            }
        }
    }

    @Test
    void descriptorKeepsManifestThatAnUploadReplaces() throws Exception {
        uploadManifest("first");

        try (InputStream input = Files.newInputStream(mount.resolve("stream.m3u8"))) {
            uploadManifest("second");
            // The replicas of the first version are deleted at some later time.
            cluster.getChunkServers().forEach(ChunkServerNode::close);

            assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo("first");
        }
    }

    @Test
    void descriptorKeepsLargeManifestThatAnUploadReplaces() throws Exception {
        String content = createManifest(1, LARGE_MANIFEST_LINE_COUNT);
        uploadManifest(content);

        try (InputStream input = Files.newInputStream(mount.resolve("stream.m3u8"))) {
            uploadManifest("second");
            cluster.getChunkServers().forEach(ChunkServerNode::close);

            assertThat(Arrays.mismatch(input.readAllBytes(), content.getBytes(UTF_8)))
                    .isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, LARGE_MANIFEST_LINE_COUNT})
    void openSucceedsIfManifestIsReplacedAfterEveryLookup(int lineCount) throws Exception {
        var version = new AtomicInteger(100);
        uploadManifest(createManifest(version.get(), lineCount));
        repeatedHooks.put("lookUpName", () -> uploadManifest(createManifest(version.incrementAndGet(), lineCount)));

        for (int openCount = 0; openCount < 3; openCount++) {
            try (InputStream input = Files.newInputStream(mount.resolve("stream.m3u8"))) {
                // The last lookup of the open preceded the last upload.
                byte[] expectedBytes =
                        createManifest(version.get() - 1, lineCount).getBytes(UTF_8);
                assertThat(Arrays.mismatch(input.readAllBytes(), expectedBytes)).isEqualTo(-1);
            }
        }
    }

    @Test
    void lookupEndsIfManifestIsReplacedBeforeEveryRequest() throws Exception {
        uploadManifest("first");
        var isReplacing = new AtomicBoolean();
        Path configFile = cluster.writeClientConfigFile();
        String address = ClientConfig.load(configFile).metadataAddresses().getFirst();
        try (var proxy = new RequestProxy(address, () -> {
            if (isReplacing.get()) {
                uploadManifest("later");
            }
        })) {
            Files.writeString(configFile, Files.readString(configFile).replace(address, proxy.getAddress()));
            try (LeaseFsClient proxiedClient = LeaseFsClient.connect(ClientConfig.load(configFile))) {
                var fileSystem = new ClusterFileSystem(proxiedClient, FilePath.ROOT, Long.MAX_VALUE, false);
                long nodeId = fileSystem
                        .lookUpName(FuseOperations.ROOT_NODE_ID, "stream.m3u8")
                        .nodeId();
                // The client bypasses the proxy once an answer is 150 ms late, so the open must not depend on the hook.
                uploadManifest("later");
                assertThatThrownBy(() -> fileSystem.openFile(nodeId, null)).isInstanceOf(ErrnoException.class);
                isReplacing.set(true);

                var lookup = new FutureTask<>(() -> fileSystem.lookUpName(FuseOperations.ROOT_NODE_ID, "stream.m3u8"));
                Thread.ofPlatform().start(lookup);

                assertThat(lookup.get(60, TimeUnit.SECONDS).length()).isEqualTo(5);
            }
        }
    }

    private static String createManifest(int version, int lineCount) {
        return IntStream.range(0, lineCount)
                .mapToObj(index -> version + "-" + index + ".ts\n")
                .collect(Collectors.joining());
    }

    private void uploadManifest(String content) throws IOException {
        CreateFile request = CreateFile.newBuilder()
                .setPath("/stream.m3u8")
                .setPublishOnClose(true)
                .setReplaceManifest(true)
                .build();
        try (LeaseFsOutputStream output = client.getUploadClient().createFile(request)) {
            output.write(content.getBytes(UTF_8));
        }
    }

    @Test
    void parentOfMovedDirectoryIsItsNewParentAfterLookupOfItsNewPath() throws Throwable {
        client.createDirectory("/inbox/job", true);
        client.createDirectory("/archive/notes", true);
        try (Arena arena = Arena.ofConfined()) {
            Object descriptor = callFunction(
                    "open",
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                    arena.allocateFrom(mount + "/inbox/job"),
                    0);
            try {
                client.renamePath("/inbox/job", "/archive/job", false);

                Path parent = Path.of("/proc/self/fd/" + descriptor + "/..");
                assertThat(Files.isSameFile(parent, mount.resolve("inbox"))).isTrue();
                assertThat(mount.resolve("archive/job")).isDirectory();
                assertThat(parent.resolve("notes")).isDirectory();
            } finally {
                callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
            }
        }
    }

    /** Returns the last result of sendfile. Java's own calls request the length first, which raises it. */
    private static long copyWithSendfile(Path source, Path target) throws Throwable {
        var open = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT);
        var sendfile = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        try (Arena arena = Arena.ofConfined()) {
            Object input = callFunction("open", open, arena.allocateFrom(source.toString()), 0);
            Object output = callFunction(
                    "open", open, arena.allocateFrom(Files.createFile(target).toString()), O_WRONLY);
            long byteCount;
            do {
                byteCount = (long) callFunction("sendfile", sendfile, output, input, 0L, 1L << 20);
            } while (byteCount > 0);
            for (Object descriptor : List.of(input, output)) {
                callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
            }
            return byteCount;
        }
    }

    private void replaceAfterEveryLookup(int generation) throws Exception {
        try (LeaseFsOutputStream output = client.createFile("/latest", CreateOptions.DEFAULT.withOverwrite(true))) {
            output.write(generation);
        }
        hooks.put("lookUpName", () -> replaceAfterEveryLookup(generation + 1));
    }
}
