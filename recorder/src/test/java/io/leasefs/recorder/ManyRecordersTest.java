package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.spool.InputSource.Identity;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Hundreds of recorders share one loop and one client. */
class ManyRecordersTest extends SimulatedRecorder {
    private static final int RECORDER_COUNT = 300;

    @Test
    void fullDiskAndBadStreamOfOneFeedHarmNoOther() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(4, H264_AND_AAC + " -s 96x64 -b:a 16k" + MPEG_TS));
        SimulatedClient node = cluster.createClient();
        SimulatedProcess process = requireNonNull(node.getHost().getProcess());
        EventLoop loop = process.createLoop();
        var pipes = new ArrayList<SimulatedPipe>();
        var results = new ArrayList<CompletableFuture<Void>>();
        for (int index = 0; index < RECORDER_COUNT; index++) {
            var storage = new SimulatedStorage();
            if (index == 0) {
                storage.fillDisk();
            }
            var pipe = new SimulatedPipe(new Identity("boot", "pipe-" + index, false));
            host.names = new FileNames("/" + index + ".ts", 0);
            host.format = InputFormat.MPEGTS;
            pipes.add(pipe);
            results.add(new FeedRecorder(
                            loop,
                            process.createWorkerPool(1_000_000),
                            storage,
                            pipe,
                            host.createSettings(),
                            index + 1,
                            host)
                    .startRecording(CompletableFuture.completedFuture(node.getAsyncClient())));
        }

        for (int step = 0; step < 20; step++) {
            ByteString block = clip.substring(clip.size() * step / 20, clip.size() * (step + 1) / 20);
            for (int index = 0; index < RECORDER_COUNT; index++) {
                pipes.get(index).writeBytes(index == 1 ? generateBytes(step * 5000L, 5000) : block);
            }
            cluster.runFor(Duration.ofMillis(200));
        }
        assertThat(host.flushedLengths).hasSizeGreaterThan(2 * RECORDER_COUNT);
        pipes.forEach(SimulatedPipe::closePipe);
        cluster.waitUntil(() -> results.stream().skip(1).allMatch(CompletableFuture::isDone));

        assertThat(results.get(0)).isNotDone();
        assertThat(results.get(1)).isCompletedExceptionally();
        for (int index = 2; index < RECORDER_COUNT; index++) {
            assertThat(results.get(index)).isCompleted();
            assertThat(ByteString.copyFrom(reader.readFile("/" + index + ".ts")))
                    .isEqualTo(clip);
        }
    }

    @Test
    void idleRecorderDoesNotPoll() throws Exception {
        host.names = new FileNames("/camera.ts", 0);
        restartRecorder();
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + MPEG_TS);
        addBytes(ByteBuffer.wrap(clip, 0, clip.length / 2));
        cluster.runFor(Duration.ofSeconds(15));
        int queryCount = host.storage.spaceQueryCount;

        cluster.runFor(Duration.ofMinutes(5));

        // Each step of a recorder queries the free space.
        assertThat(host.storage.spaceQueryCount).isEqualTo(queryCount);
    }
}
