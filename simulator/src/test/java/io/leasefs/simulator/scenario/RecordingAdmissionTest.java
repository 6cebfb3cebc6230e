package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FeedClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.client.QuotaClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.error.OverloadedException;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerUsage;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.MessageRewriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Every kind of writer against a full quota, the headroom and an overload. The chunk servers' heartbeats simulate the latter two. */
class RecordingAdmissionTest {
    private static final int CHUNK_BYTES = ScenarioFixture.CHUNK_BYTES;

    /** Exceeds the chunks that a writer without a rate has reserved. */
    private static final int FILE_BYTES = 12 * CHUNK_BYTES;

    /** The creations of the Java API and Hadoop, of a chunked HTTP upload, of a sized HTTP or S3 upload, and of those with a feed. */
    enum Creation {
        VISIBLE(CreateFile.newBuilder()),
        CHUNKED(CreateFile.newBuilder().setJobId(1)),
        SIZED(CreateFile.newBuilder().setJobId(1).setPublishOnClose(true)),
        NAMED(CreateFile.newBuilder().setIsInNamedFeed(true)),
        NAMED_SIZED(CreateFile.newBuilder().setIsInNamedFeed(true).setPublishOnClose(true)),
        MANIFEST(CreateFile.newBuilder().setPublishOnClose(true).setReplaceManifest(true));

        private final CreateFile request;

        Creation(CreateFile.Builder request) {
            this.request = request.setCreateParents(true).build();
        }
    }

    enum Pace {
        LIVE,
        FULL_SPEED
    }

    enum Shortage {
        QUOTA,
        HEADROOM,
        OVERLOAD
    }

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient client = cluster.createClient();
    private Consumer<ServerUsage.Builder> usageEditor = _ -> {};

    @BeforeEach
    void interceptHeartbeats() {
        cluster.getNetwork().rewriteMessages(delivery -> {
            if (!(delivery.message() instanceof ReportMessage report && report.hasHeartbeat())) {
                return List.of(delivery);
            }
            ReportMessage.Builder edited = report.toBuilder();
            usageEditor.accept(edited.getHeartbeatBuilder().getUsageBuilder());
            return List.of(new MessageRewriter.Delivery(edited.build(), delivery.payload()));
        });
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # creation,  pace,       quota,    headroom, overload
            VISIBLE,     LIVE,       stored,   stored,   overloaded
            VISIBLE,     FULL_SPEED, no space, no space, overloaded
            CHUNKED,     LIVE,       stored,   stored,   stored
            CHUNKED,     FULL_SPEED, no space, no space, stored
            SIZED,       LIVE,       no space, no space, overloaded
            SIZED,       FULL_SPEED, no space, no space, overloaded
            NAMED,       LIVE,       stored,   stored,   stored
            NAMED,       FULL_SPEED, stored,   stored,   stored
            NAMED_SIZED, LIVE,       stored,   stored,   stored
            NAMED_SIZED, FULL_SPEED, stored,   stored,   stored
            """)
    void refusesOnlyWhatIsNoRecording(
            Creation creation, Pace pace, String quotaOutcome, String headroomOutcome, String overloadOutcome)
            throws IOException {
        Map<Shortage, String> expectedOutcomes = Map.of(
                Shortage.QUOTA, quotaOutcome, Shortage.HEADROOM, headroomOutcome, Shortage.OVERLOAD, overloadOutcome);
        for (Shortage shortage : Shortage.values()) {
            for (boolean hasFailover : List.of(false, true)) {
                String directory = "/" + shortage + hasFailover;
                AsyncWriter writer = createFile(createClient(), creation, directory + "/file");
                startShortage(shortage, directory);
                if (hasFailover) {
                    replaceLeader();
                }

                assertThat(writeFile(writer, pace)).as(directory).isEqualTo(expectedOutcomes.get(shortage));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(Shortage.class)
    void namedFeedCatchesUpAfterTakeover(Shortage shortage) throws IOException {
        AsyncWriter first = createFile(createClient(), Creation.NAMED, "/live/file");
        writeLiveBlocks(first, 3);
        startShortage(shortage, "/live");

        client.recoverLease("/live/file");
        AsyncWriter second =
                cluster.waitForResult(new FeedClient(createClient()).appendToNamedFeed("/live/file", "/live/file"));

        assertThat(writeFile(second, Pace.FULL_SPEED)).isEqualTo("stored");
    }

    @Test
    void uploadDoesNotContinueFeedOfAnotherUser() throws IOException {
        AsyncClient gateway = createClient();
        for (Creation creation : List.of(Creation.CHUNKED, Creation.SIZED)) {
            assertThat(writeFile(createFile(gateway, Creation.CHUNKED, "/camera/" + creation), Pace.LIVE))
                    .isEqualTo("stored");
            startShortage(Shortage.HEADROOM, "");

            assertThat(writeFile(createFile(gateway, creation, "/export/" + creation), Pace.FULL_SPEED))
                    .isEqualTo("no space");
        }
    }

    @Test
    void nextFileOfFeedReservesChunksInOverload() throws IOException {
        AsyncClient camera = createClient();
        assertThat(writeFile(createFile(camera, Creation.VISIBLE, "/1"), Pace.LIVE))
                .isEqualTo("stored");
        startShortage(Shortage.OVERLOAD, "");
        runForSeconds(12);

        AsyncWriter next = createFile(camera, Creation.VISIBLE, "/2");
        cluster.waitForResult(next.reserveChunks());

        assertThat(writeFile(next, Pace.LIVE)).isEqualTo("stored");
    }

    /** Each upload has a client of its own, as behind a load balancer. No chunk server reports the rate of a feed. */
    @ParameterizedTest
    @EnumSource(names = {"CHUNKED", "SIZED"})
    void keepsHeadroomForSegmentsOfLiveManifest(Creation creation) throws IOException {
        uploadManifest("/archive/index.m3u8");
        uploadManifest("/live/index.m3u8");
        uploadManifest("/live/index.m3u8");
        usageEditor = RecordingAdmissionTest::reduceSpaceToHeadroom;
        runForSeconds(40);

        assertThat(uploadFile(creation, "/archive/1.ts")).isEqualTo("no space");
        assertThat(uploadFile(creation, "/live/export.zip")).isEqualTo("no space");
        assertThat(uploadFile(creation, "/live/720p/1.ts")).isEqualTo("stored");
        replaceLeader();
        startShortage(Shortage.HEADROOM, "");
        assertThat(uploadFile(creation, "/live/720p/2.ts")).isEqualTo("stored");
        uploadManifest("/live/index.m3u8");
        startShortage(Shortage.OVERLOAD, "");
        runForSeconds(40);
        assertThat(uploadFile(creation, "/live/720p/3.ts")).isEqualTo("stored");
    }

    @Test
    void keepsHeadroomOnlyWhileManifestFollowsItsSegments() throws IOException {
        runForSeconds(40);
        for (String path : List.of("/archive/index.m3u8", "/live/index.m3u8")) {
            uploadManifest(path);
            uploadManifest(path);
        }
        for (int index = 0; index < 40; index++) {
            for (String directory : List.of("/archive/", "/live/")) {
                AsyncWriter writer = createFile(client.getAsyncClient(), Creation.SIZED, directory + index + ".ts");
                cluster.waitForResult(writer.write(ByteBuffer.allocate(100)));
                cluster.waitForResult(writer.close());
            }
            uploadManifest("/live/index.m3u8");
        }
        startShortage(Shortage.HEADROOM, "");

        assertThat(uploadFile(Creation.SIZED, "/archive/40.ts")).isEqualTo("no space");
        assertThat(uploadFile(Creation.SIZED, "/live/40.ts")).isEqualTo("stored");
    }

    @Test
    void keepsHeadroomForFirstSegmentsOfNewCamera() throws IOException {
        startShortage(Shortage.HEADROOM, "");
        runForSeconds(40);

        for (int index = 0; index < 3; index++) {
            assertThat(uploadFile(Creation.SIZED, "/live/" + index + ".ts")).isEqualTo("stored");
            uploadManifest("/live/index.m3u8");
        }
    }

    @Test
    void copiesOfSegmentsTakeAtMostAQuarterOfTheHeadroom() throws IOException {
        copySegmentsIntoHeadroom();

        assertThat(uploadFile(Creation.SIZED, "/archive/0.ts")).isEqualTo("no space");
    }

    @Test
    @ExpectedFailure("copies of media files use up the part of the headroom for the first segments of new cameras")
    void keepsHeadroomForFirstSegmentsOfNewCameraAfterCopies() throws IOException {
        copySegmentsIntoHeadroom();

        for (int index = 0; index < 3; index++) {
            assertThat(uploadFile(Creation.SIZED, "/live/" + index + ".ts")).isEqualTo("stored");
            uploadManifest("/live/index.m3u8");
        }
    }

    @Test
    @ExpectedFailure("a video upload that its link limits has the pace of a camera")
    void quotaEndsChunkedVideoUploadThatItsLinkLimits() throws IOException {
        assertThat(uploadIntoFullQuota(true, 64 << 10)).isEqualTo("no space");
    }

    @Test
    @ExpectedFailure("the writer measures the pauses between its batches, which exceed 10 ms at 3 MiB/s")
    void quotaEndsChunkedUploadOverSlowerLink() throws IOException {
        assertThat(uploadIntoFullQuota(false, 16 << 10)).isEqualTo("no space");
    }

    /** A third of the headroom is free. */
    @ParameterizedTest
    @CsvSource({"CHUNKED, 12500000, NO_SPACE", "CHUNKED, 500000, ", "NAMED_SIZED, 12500000, "})
    void fastUnnamedInputLeavesEndOfHeadroom(Creation creation, int bytesPerSecond, @Nullable ErrorCode expectedCode)
            throws IOException {
        AsyncWriter writer = createFile(createClient(), creation, "/exports/film.ts");
        usageEditor = usage -> {
            usage.setAvailableBytes(usage.getCapacityBytes() / 300);
            usage.getFeedLoadBuilder().setBytesPerSecond(3);
        };
        runForSeconds(40);

        MetadataResponse response = cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                .sendRequest(MetadataRequest.newBuilder()
                        .setAllocate(AllocatePipeline.newBuilder()
                                .setLease(writer.getLease())
                                .setUnnamedInputBytesPerSecond(bytesPerSecond))));

        assertThat(response.hasFailure() ? response.getFailure().getCode() : null)
                .isEqualTo(expectedCode);
    }

    /** The headroom is 8 chunks per server, so its quarter is less than the replicas of one file. */
    private void copySegmentsIntoHeadroom() throws IOException {
        usageEditor = usage -> {
            usage.setCapacityBytes(400L * CHUNK_BYTES).setAvailableBytes(6L * CHUNK_BYTES);
            usage.getFeedLoadBuilder().setBytesPerSecond(3);
        };
        runForSeconds(40);

        for (int index = 0; index < 40; index++) {
            uploadFile(Creation.SIZED, "/archive-" + index + "/0.ts");
        }
    }

    /** The link delivers a block every 5 ms for 5 s. If {@code isVideo}, each block has a frame of 40 ms. */
    private String uploadIntoFullQuota(boolean isVideo, int blockBytes) throws IOException {
        AsyncWriter writer = createFile(cluster.createClient().getAsyncClient(), Creation.CHUNKED, "/exports/file");
        startShortage(Shortage.QUOTA, "/exports");
        try {
            for (int index = 0; index < 1000; index++) {
                if (isVideo) {
                    writer.startPacket(new CaptureTime(1_000_000 + 40_000L * index, index % 25 == 0, index == 0));
                }
                CompletableFuture<?> write = writer.write(ByteBuffer.allocate(blockBytes));
                cluster.runFor(Duration.ofMillis(5));
                cluster.waitForResult(write);
            }
            cluster.waitForResult(writer.close());
            return "stored";
        } catch (NoSpaceException _) {
            return "no space";
        }
    }

    private void startShortage(Shortage shortage, String directory) throws IOException {
        usageEditor = switch (shortage) {
            case QUOTA -> _ -> {};
            case HEADROOM ->
                usage -> {
                    reduceSpaceToHeadroom(usage);
                    usage.getFeedLoadBuilder().setBytesPerSecond(3);
                };
            case OVERLOAD -> usage -> usage.getFeedLoadBuilder().setOverloadedDiskCount(usage.getWorkingDiskCount());
        };
        if (shortage == Shortage.QUOTA) {
            cluster.waitForResult(client.getAsyncClient().createDirectory(directory, true));
            cluster.waitForResult(new QuotaClient(client.getAsyncClient())
                    .setQuotaAsync(directory, Quota.newBuilder().setMaxBytes(1).build()));
        }
        runForSeconds(4);
    }

    private static void reduceSpaceToHeadroom(ServerUsage.Builder usage) {
        usage.setAvailableBytes(usage.getCapacityBytes() / 200);
    }

    private void runForSeconds(int seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }

    private void replaceLeader() {
        var leader = cluster.waitForLeader();
        leader.crashProcess();
        runForSeconds(6);
        leader.startProcess();
        runForSeconds(2);
    }

    private AsyncClient createClient() {
        return cluster.createClient(config -> config.withStreamBufferBytes(CHUNK_BYTES))
                .getAsyncClient();
    }

    private AsyncWriter createFile(AsyncClient writerClient, Creation creation, String path) throws IOException {
        return cluster.waitForResult(new ObjectClient(writerClient)
                .startCreation(creation.request.toBuilder().setPath(path).build()));
    }

    private void uploadManifest(String path) throws IOException {
        AsyncWriter writer = createFile(createClient(), Creation.MANIFEST, path);
        cluster.waitForResult(writer.write(ByteBuffer.allocate(100)));
        cluster.waitForResult(writer.close());
    }

    private String uploadFile(Creation creation, String path) throws IOException {
        return writeFile(createFile(createClient(), creation, path), Pace.FULL_SPEED);
    }

    private String writeFile(AsyncWriter writer, Pace pace) throws LeaseFsException {
        try {
            if (pace == Pace.LIVE) {
                writeLiveBlocks(writer, 2 * FILE_BYTES / CHUNK_BYTES);
            } else {
                for (int length = 0; length < FILE_BYTES; length += CHUNK_BYTES) {
                    cluster.waitForResult(writer.write(ByteBuffer.allocate(CHUNK_BYTES)));
                }
            }
            cluster.waitForResult(writer.close());
            return "stored";
        } catch (NoSpaceException _) {
            return "no space";
        } catch (OverloadedException _) {
            return "overloaded";
        }
    }

    private void writeLiveBlocks(AsyncWriter writer, int blockCount) throws LeaseFsException {
        for (int index = 0; index < blockCount; index++) {
            writer.write(ByteBuffer.allocate(CHUNK_BYTES / 2));
            cluster.waitForResult(writer.flush());
            runForSeconds(1);
        }
    }
}
