package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.FileStatus;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Valid paths that leave no room for an index or a suffix. */
class LongNameTest extends SimulatedRecorder {
    static Stream<String> listLongPaths() {
        return Stream.of(
                "/" + "x".repeat(247) + ".ts",
                "/" + "x".repeat(255),
                "/" + "\uD83D\uDCF7".repeat(63) + ".ts",
                "/x." + "y".repeat(253),
                ("/" + "d".repeat(250)).repeat(16) + "/" + "x".repeat(76) + ".ts");
    }

    @ParameterizedTest
    @MethodSource("listLongPaths")
    void storesEveryByteOfInputsWithCutFrames(String path) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(2, Clips.H264_AND_AAC + Clips.MPEG_TS));
        ByteString input = clip.substring(0, clip.size() - 1000);
        host.node.crashProcess();
        host = createHost();
        host.names = new FileNames(path, 0);
        for (int count = 0; count < 2; count++) {
            host.replacePipe();
            restartRecorder();
            addBytes(input);
            assertThat(host.endInput()).startsWith("stdin ended inside");
            assertThat(host.storage.listFiles()).isEmpty();
        }

        var lengths = new ArrayList<Long>();
        String directoryPath = path.substring(0, Math.max(1, path.lastIndexOf('/')));
        for (FileStatus file : cluster.waitForResult(reader.getAsyncClient().listDirectory(directoryPath))) {
            lengths.add(file.length());
        }
        assertThat(lengths).hasSize(4);
        assertThat(lengths.stream().mapToLong(Long::longValue).sum()).isEqualTo(2L * input.size());
    }
}
