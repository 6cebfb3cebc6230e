package io.leasefs.verification.recording;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.testkit.Clips;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code clip} and {@code timeline}, on a feed with footage from 12:00:00 to 12:00:03 and from 12:00:10 to 12:00:13. */
class ClipCommandTest {
    private static final String MINUTE = "2026-03-01T12:00:";
    private static final String CLIP = "clip /gate --from " + MINUTE + "01.5Z --to " + MINUTE + "11.5Z ";

    @AutoClose
    private static TestCluster cluster;

    private static byte[] source;

    @TempDir
    Path directory;

    @BeforeAll
    static void recordFeed() throws Exception {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
        source = Clips.encodeClip(3, Clips.H264_AND_AAC + " -sc_threshold 0" + Clips.MPEG_TS);
        var offsets = new ArrayList<>(Clips.findVideoFrames(source));
        offsets.set(0, 0);
        offsets.add(source.length);
        for (String second : List.of("00", "10")) {
            var now = new AtomicReference<>(Instant.parse(MINUTE + second + "Z"));
            var writer = new RecordingWriter(
                    cluster.client()
                            .createFile("/gate/" + second + ".ts", CreateOptions.DEFAULT.withCreateParents(true)),
                    _ -> {},
                    now::get);
            for (int index = 1; index < offsets.size(); index++) {
                writer.write(
                        ByteBuffer.wrap(source, offsets.get(index - 1), offsets.get(index) - offsets.get(index - 1)));
                now.set(now.get().plusMillis(40));
            }
            writer.closeAtEnd();
        }
    }

    @Test
    void writesSameClipToFileStdoutAndCluster() throws Exception {
        Path file = directory.resolve("door.ts");

        CommandResult result = runCommand(CLIP + file).assertSuccess();
        JsonNode report = runCommand(CLIP + "--json --save /cases/1/door.ts").parseJson();

        List<String> frames = Clips.decodeFrames("-i " + Files.write(directory.resolve("source"), source));
        assertThat(Clips.decodeFrames("-i " + file))
                .containsExactlyElementsOf(Iterables.concat(frames.subList(25, 75), frames.subList(0, 50)));
        assertThat(result.stderr())
                .contains(
                        "Clip from %s01.000Z to %s12.000Z".formatted(MINUTE, MINUTE), "Gap from " + MINUTE + "02.960Z");
        assertThat(report.get("start").asText()).isEqualTo(MINUTE + "01.000Z");
        assertThat(report.get("gaps").get(0).get("end").asText()).isEqualTo(MINUTE + "10.000Z");
        assertThat(runCommand("timeline /gate --json").parseJson().get("gaps")).isEqualTo(report.get("gaps"));
        assertThat(file).hasBinaryContent(runCommand(CLIP + "-").stdout().toByteArray());
        try (InputStream saved = cluster.client().openFile("/cases/1/door.ts")) {
            assertThat(file).hasBinaryContent(saved.readAllBytes());
        }
        runCommand(CLIP + "--save /cases/1/door.ts").assertFailure("exists");
    }

    @Test
    void refusesInvalidRequestAndLeavesNoFile() throws Exception {
        Path file = directory.resolve("door.ts");

        runCommand("clip /gate --from %s04Z --to %s09Z %s".formatted(MINUTE, MINUTE, file))
                .assertFailure("no footage");
        runCommand("clip /gate " + file).assertUsageError("--from");
        runCommand(CLIP + "--save /gate/door.ts").assertUsageError("outside /gate");
        runCommand(CLIP + "--json -").assertUsageError("stdout");

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesParentOfTwoFeeds() throws Exception {
        for (String camera : List.of("7", "8")) {
            cluster.commands()
                    .runWithInput(source, "record", "/cameras/" + camera + "/%F/%H.ts", "--segment-time=1h")
                    .assertSuccess();
        }

        runCommand("timeline /cameras/7").assertSuccess();
        runCommand("timeline /cameras").assertFailure("several feeds", "/cameras/7 and /cameras/8");
        runCommand("clip /cameras --from -1h -").assertFailure("several feeds");
    }

    private static CommandResult runCommand(String arguments) throws Exception {
        return cluster.commands().runCommand(arguments.split(" ", -1));
    }
}
