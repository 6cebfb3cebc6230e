package io.leasefs.simulator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FeedClient;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.QuotaClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.Quota;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuotaTest extends LifecycleFixture {
    private static final int MAX_BYTES = 25_000;

    private final QuotaClient quotas = new QuotaClient(asyncClient);
    private final int chunkBytes = (int) cluster.getOptions().metadataSettings().chunkSizeBytes();

    @BeforeEach
    void setQuota() throws IOException {
        writeFile("/out/d/a");
        cluster.waitForResult(quotas.setQuotaAsync(
                "/out", Quota.newBuilder().setMaxBytes(MAX_BYTES).build()));
    }

    @Test
    void refusesNewFilesAndMovesUntilFilesAreDeleted() throws IOException {
        writeFile("/out/b");
        writeFile("/other/c");
        assertRefusal(() -> cluster.waitForResult(asyncClient.renamePath("/other", "/out/other", false)));
        writeFile("/out/c");

        assertRefusal(() -> client.createFile("/out/e"));
        assertThat(listAlertKinds()).containsExactly("quota_reached");
        cluster.waitForResult(asyncClient.renamePath("/out/c", "/out/d/c", false));
        deletePath("/out/d");
        assertRefusal(() -> restorePath("/out/d"));
        assertThat(cluster.waitForResult(quotas.listQuotasAsync())
                        .getFirst()
                        .getUsage()
                        .getByteCount())
                .isEqualTo(10_000);
        assertThat(listAlertKinds()).isEmpty();
        writeFile("/out/e");
    }

    @Test
    void endsBulkWriterButNoRecording() throws IOException {
        SimulatedClient.BlockingWriter recording = client.createFile("/out/recording");

        assertRefusal(() -> client.writeFile("/out/bulk", new byte[40 * chunkBytes]));
        for (int count = 0; count < 80; count++) {
            recording.writeAndFlush(new byte[chunkBytes / 2]);
            cluster.runFor(Duration.ofMillis(200));
        }
        assertThat(recording.closeFile()).isEqualTo(40L * chunkBytes);
        AsyncWriter nextFile = cluster.waitForResult(new FeedClient(asyncClient).createNamedFeedFile("/out/next"));
        cluster.waitForResult(FeedMembership.createNamed(asyncClient, "/out/feed", nextFile.getFileId())
                .joinFeed());
        cluster.waitForResult(nextFile.write(ByteBuffer.allocate(40 * chunkBytes)));
        assertThat(cluster.waitForResult(nextFile.close())).isEqualTo(40L * chunkBytes);
    }

    @Test
    void endsFlushingWriterThatNeverPauses() throws IOException {
        SimulatedClient.BlockingWriter transcoder = client.createFile("/out/transcoded");
        long endNanos =
                cluster.getScheduler().getNanoTime() + Duration.ofSeconds(20).toNanos();

        assertRefusal(() -> {
            while (cluster.getScheduler().getNanoTime() < endNanos) {
                transcoder.writeAndFlush(new byte[chunkBytes / 64]);
            }
        });
    }

    @Test
    void onlyAdministratorRemovesQuota() throws IOException {
        AsyncClient writer = createClient("writer", Permission.WRITE);
        AsyncClient stranger = asyncClient.withToken(
                cluster.waitForResult(asyncClient.createToken("stranger", Set.of(Permission.READ), List.of("/out/d"))));

        for (CompletableFuture<?> attempt : List.of(
                new QuotaClient(writer).setQuotaAsync("/out", Quota.getDefaultInstance()),
                writer.deletePath("/out", true),
                writer.renamePath("/out", "/moved", false))) {
            assertThatThrownBy(() -> cluster.waitForResult(attempt)).isInstanceOf(PermissionDeniedException.class);
        }
        assertThat(cluster.waitForResult(new QuotaClient(stranger).listQuotasAsync()))
                .isEmpty();
        cluster.waitForResult(quotas.setQuotaAsync("/out", Quota.getDefaultInstance()));
        assertThat(cluster.waitForResult(quotas.listQuotasAsync())).isEmpty();
        cluster.waitForResult(writer.deletePath("/out", true));
    }

    private static void assertRefusal(ThrowableAssert.ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOf(NoSpaceException.class)
                .hasMessageContaining("quota exceeded")
                .hasMessageContaining("/out");
    }
}
