package io.leasefs.simulator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FootageClient;
import io.leasefs.client.RetentionPolicies;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.security.ClusterSecrets;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.HoldStatus;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The record permission and legal holds, through the client of a simulated cluster. */
final class ProtectionTest extends LifecycleFixture {
    private static final CreateOptions OVERWRITE = CreateOptions.DEFAULT.withOverwrite(true);

    @Test
    void recordTokenRecordsAndTakesOverButDestroysNothing() throws IOException {
        byte[] bytes = writeFile("/door/old.ts");
        writeFile("/door/deleted.ts");
        deletePath("/door/deleted.ts");
        client.createFile("/door/live.ts").writeAndFlush(bytes);
        AsyncClient camera = createClient("camera", Permission.RECORD);

        assertThat(cluster.waitForResult(camera.recoverLease("/door/live.ts"))).isEqualTo(bytes.length);
        cluster.waitForResult(camera.appendFile("/door/live.ts").thenCompose(AsyncWriter::close));
        cluster.waitForResult(camera.createFile("/door/new/1.ts", CreateOptions.DEFAULT.withCreateParents(true))
                .thenCompose(AsyncWriter::close));
        assertDenied(
                "lacks the",
                camera.deletePath("/door/old.ts", false),
                camera.deletePathPermanently("/door", true),
                camera.renamePath("/door/old.ts", "/door/old.m3u8", false),
                camera.createFile("/door/old.ts", OVERWRITE),
                camera.createFile("/door/old.ts", OVERWRITE.withPublishOnClose(true)),
                camera.emptyTrash("/door"),
                camera.restorePath("/door/deleted.ts", 0, "/door/x"),
                camera.setModificationTime("/door/old.ts", 0),
                camera.openFile("/door/old.ts"));
        assertThat(client.readFile("/door/old.ts")).isEqualTo(bytes);
    }

    @Test
    void holdKeepsFilesFromEveryTokenAndFromRetentionUntilItIsLifted() throws IOException {
        byte[] bytes = writeFile("/c/door/1.ts");
        for (String path : List.of("/c/door/2.ts", "/c/yard/day/1.ts", "/other")) {
            writeFile(path);
        }
        AsyncWriter replacement =
                cluster.waitForResult(asyncClient.createFile("/c/door/1.ts", OVERWRITE.withPublishOnClose(true)));
        SimulatedClient.BlockingWriter recording = client.createFile("/c/yard/live.ts");
        cluster.waitForResult(asyncClient.placeHold("/c/door/1.ts", "case 7"));
        cluster.waitForResult(asyncClient.placeHold("/c/yard", ""));
        recording.writeAndFlush(bytes);
        recording.closeFile();
        writeFile("/c/yard/new.ts");
        assertDenied("legal hold", replacement.close());
        cluster.waitForResult(asyncClient.setRetention("/c", RetentionPolicies.ofPeriod(Duration.ofSeconds(1))));
        cluster.getServers().forEach(SimulatedNode::cutPower);
        cluster.getServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(30));

        for (String path : List.of("/c/door/1.ts", "/c/yard/day/1.ts", "/c/yard/new.ts")) {
            assertDenied(
                    "legal hold",
                    asyncClient.deletePath(path, false),
                    asyncClient.deletePathPermanently(path, false),
                    asyncClient.renamePath(path, "/moved", false),
                    asyncClient.renamePath("/other", path, true),
                    asyncClient.createFile(path, OVERWRITE),
                    asyncClient.appendFile(path),
                    asyncClient.setModificationTime(path, 0));
        }
        assertDenied(
                "legal hold",
                asyncClient.deletePathPermanently("/c/door", true),
                asyncClient.renamePath("/c", "/moved", false));
        assertDenied("lacks the admin", createClient("writer", Permission.WRITE).liftHold("/c/yard"));
        assertThat(listTrash("/")).extracting(TrashEntryStatus::getPath).containsExactly("/c/door/2.ts");
        assertThat(client.readFile("/c/door/1.ts")).isEqualTo(bytes);
        assertThat(cluster.waitForResult(asyncClient.listHoldPage(0)).getHoldsList())
                .extracting(HoldStatus::getPath)
                .containsExactly("/c/door/1.ts", "/c/yard");

        cluster.waitForResult(asyncClient.liftHold("/c/yard"));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(listTrash("/c/yard")).hasSize(3);
        deletePath("/c/yard");
        assertDenied("legal hold", asyncClient.deletePath("/c", true));
    }

    @Test
    void modificationTimeHasNoEffectOnRetention() throws IOException {
        cluster.waitForResult(asyncClient.setRetention("/", RetentionPolicies.ofPeriod(Duration.ofSeconds(30))));
        for (long timeMillis : List.of(0L, Instant.parse("9000-01-01T00:00:00Z").toEpochMilli())) {
            writeFile("/" + timeMillis);
            cluster.waitForResult(asyncClient.setModificationTime("/" + timeMillis, timeMillis));
            assertThat(client.getStatus("/" + timeMillis).modificationTimeMillis())
                    .isEqualTo(timeMillis);
        }
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(listTrash("/")).isEmpty();
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(listTrash("/")).hasSize(2);
    }

    @Test
    void linkReadsOnlyItsTreeUntilItExpiresOrItsTokenIsRevoked() throws IOException {
        byte[] bytes = writeFile("/door/day/1.ts");
        writeFile("/door/day/2.ts");
        writeFile("/doorbell/1.ts");
        AsyncClient viewer = createClient("viewer", Permission.READ);
        AsyncClient gateway = asyncClient.withToken(Token.NONE);
        String link = cluster.waitForResult(viewer.createReadLink("/door", Duration.ofMinutes(1)));
        cluster.crashLeader();
        Token token = cluster.waitForResult(gateway.redeemReadLink(link, "/door/day/1.ts"));
        AsyncClient holder = gateway.withToken(token);
        AsyncReader reader = cluster.waitForResult(holder.openFile("/door/day/1.ts"));

        assertDenied(
                "does not cover",
                holder.openFile("/door/day/2.ts"),
                holder.listDirectory("/door"),
                holder.getClusterStatus(),
                holder.createReadLink("/door/day/1.ts", Duration.ofDays(1)),
                holder.getS3Credentials(),
                holder.deletePath("/door/day/1.ts", false));
        assertUnauthenticated(
                gateway.redeemReadLink(link, "/doorbell/1.ts"),
                gateway.redeemReadLink(link, "/"),
                gateway.redeemReadLink(link.substring(1), "/door"));
        assertDenied(
                "lacks the read", createClient("camera", Permission.WRITE).createReadLink("/door", Duration.ofDays(1)));

        cluster.runFor(Duration.ofMinutes(6));
        assertDenied("expired", gateway.redeemReadLink(link, "/door"), holder.openFile("/door/day/1.ts"));
        ByteBuffer buffer = ByteBuffer.allocate(bytes.length);
        cluster.waitForResult(reader.read(0, buffer));
        assertThat(buffer.array()).isEqualTo(bytes);

        String laterLink = cluster.waitForResult(viewer.createReadLink("/door", Duration.ofDays(1)));
        cluster.waitForResult(asyncClient.revokeToken("viewer"));
        createClient("viewer", Permission.READ);
        assertUnauthenticated(gateway.redeemReadLink(laterLink, "/door"), holder.getStatus("/door/day/1.ts"));
    }

    @Test
    void onlyGatewayKeepsOpeningFilesOfDirectoryLinkDuringLongDownload() throws IOException {
        writeFile("/door/day/1.ts");
        writeFile("/doorbell/1.ts");
        String link = cluster.waitForResult(
                createClient("viewer", Permission.READ).createReadLink("/door", Duration.ofMinutes(1)));
        AsyncClient holder = asyncClient.withToken(cluster.waitForResult(asyncClient.redeemReadLink(link, "/door")));
        AsyncClient gateway =
                asyncClient.withToken(Token.fromRedeemedAccess(cluster.waitForResult(new FootageClient(asyncClient)
                        .redeemReadLinkAsync(
                                link,
                                FilePath.parse("/door"),
                                ClusterSecrets.deriveGatewaySecret(SimulatedCredentials.SECRETS.rootTokenHash())))));

        cluster.runFor(Duration.ofMinutes(6));
        assertThat(cluster.waitForResult(gateway.openFile("/door/day/1.ts")).getLength())
                .isPositive();
        assertDenied("does not cover", gateway.openFile("/doorbell/1.ts"));
        assertDenied("expired", holder.openFile("/door/day/1.ts"));
        cluster.waitForResult(asyncClient.revokeToken("viewer"));
        assertUnauthenticated(gateway.openFile("/door/day/1.ts"));
    }

    private void assertDenied(String expectedMessage, CompletableFuture<?>... results) {
        for (CompletableFuture<?> result : results) {
            assertThatThrownBy(() -> cluster.waitForResult(result))
                    .isInstanceOf(PermissionDeniedException.class)
                    .hasMessageContaining(expectedMessage);
        }
    }

    private void assertUnauthenticated(CompletableFuture<?>... results) {
        for (CompletableFuture<?> result : results) {
            assertThatThrownBy(() -> cluster.waitForResult(result)).isInstanceOf(UnauthenticatedException.class);
        }
    }
}
