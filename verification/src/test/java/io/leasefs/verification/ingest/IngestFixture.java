package io.leasefs.verification.ingest;

import static io.leasefs.testkit.Conditions.waitUntil;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.testkit.Clips;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** A small cluster of real processes with ingest servers. */
abstract class IngestFixture {
    @AutoClose
    final Closer resources = Closer.create();

    @AutoClose
    TestCluster cluster;

    @TempDir
    Path directory;

    void startCluster(int ingestServerCount) throws IOException {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withIngestServerCount(ingestServerCount));
    }

    /** Runs ffmpeg in real time until the end of the test. */
    @CanIgnoreReturnValue
    Process startEncoder(String outputArguments) throws IOException {
        Process process = Clips.createProcessBuilder("-re " + Clips.SOURCE + outputArguments)
                .redirectError(Redirect.INHERIT)
                .start();
        resources.register(process::destroyForcibly);
        return process;
    }

    void addFeed(String feedDirectory, String url) throws IOException {
        cluster.client()
                .getIngestClient()
                .addFeed(FeedDefinition.newBuilder()
                        .setDirectory(feedDirectory)
                        .setSource(ByteString.copyFromUtf8(url))
                        .build());
    }

    @CanIgnoreReturnValue
    FeedStatus waitForState(String feedDirectory, IngestState state) throws Exception {
        var status = new FeedStatus[1];
        try {
            waitUntil(feedDirectory + " is " + state, () -> {
                status[0] = cluster.client().getIngestClient().getFeed(feedDirectory);
                return status[0].getState() == state;
            });
        } catch (AssertionError error) {
            throw new AssertionError("the last status is " + status[0], error);
        }
        return status[0];
    }
}
