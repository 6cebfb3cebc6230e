package io.leasefs.simulator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FileStatus;
import io.leasefs.client.RetentionPolicies;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.TrashEntryStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention, through the client of a simulated cluster. */
final class RetentionTest extends LifecycleFixture {
    private static final Duration PERIOD = Duration.ofSeconds(200);
    private static final RetentionPolicy POLICY = RetentionPolicies.ofPeriod(PERIOD);

    @Test
    void removesOnlyTheEmptiedDirectoriesOfDates() throws IOException {
        for (String directory :
                List.of("1/2027-01-08", "2/2027/01/08", "3/20270108/13", "2027", "202701", "4/2027-01-08")) {
            createEmptyFiles("/cameras/" + directory, 1);
        }
        client.createFile("/cameras/4/2027-01-08/open");

        cluster.waitForResult(asyncClient.setRetention("/cameras", RetentionPolicies.ofPeriod(Duration.ofSeconds(1))));
        cluster.runFor(Duration.ofSeconds(10));

        var paths = new ArrayList<>(List.of("/cameras"));
        for (int index = 0; index < paths.size(); index++) {
            cluster.waitForResult(asyncClient.listDirectory(paths.get(index))).stream()
                    .filter(FileStatus::isDirectory)
                    .forEach(entry -> paths.add(entry.path()));
        }
        assertThat(paths.subList(1, paths.size()))
                .map(path -> path.substring("/cameras/".length()))
                .containsExactlyInAnyOrder("1", "2", "2/2027", "3", "2027", "202701", "4", "4/2027-01-08");
        restorePath("/cameras/2/2027/01/08/0");
    }

    @Test
    void countsFromTheCloseAndIgnoresWallClocks() throws IOException {
        setRetention("/", POLICY);
        SimulatedClient.BlockingWriter writer = client.createFile("/door/1.ts");
        writer.writeAndFlush(cluster.generateBytes(1000));
        cluster.runFor(PERIOD.plusSeconds(30));

        shiftWallClocks(Duration.ofDays(-400));
        writer.closeFile();
        shiftWallClocks(Duration.ofDays(800));

        assertExpiresAfterPeriod("/door/1.ts");
    }

    @Test
    void ageFromBeforeThePolicySurvivesFailoverOfIdleCluster() throws IOException {
        writeFile("/a");
        cluster.runFor(PERIOD.multipliedBy(2));
        cluster.crashLeader().startProcess();

        setRetention("/", POLICY);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listTrash("/a")).hasSize(1);
    }

    @Test
    void restoreAndAppendStartANewPeriod() throws IOException {
        setRetention("/", POLICY);
        byte[] bytes = writeFile("/a");
        assertExpiresAfterPeriod("/a");

        restorePath("/a");
        cluster.runFor(PERIOD.minusSeconds(5));
        assertThat(client.readFile("/a")).isEqualTo(bytes);
        client.appendFile("/a").closeFile();

        assertExpiresAfterPeriod("/a");
    }

    @Test
    void nearestPolicyApplies() throws IOException {
        for (String path : List.of("/c/hold/short/1", "/c/hold/1", "/c/day/1", "/c/cleared/1", "/c/moved", "/other")) {
            writeFile(path);
        }
        setRetention("/c", POLICY);
        setRetention("/c/hold", RetentionPolicies.FOREVER);
        setRetention("/c/hold/short", POLICY);
        setRetention("/c/cleared", RetentionPolicies.FOREVER);
        setRetention("/c/cleared", RetentionPolicies.INHERITED);
        cluster.waitForResult(asyncClient.renamePath("/c/moved", "/moved", false));

        cluster.runFor(PERIOD.plusSeconds(5));

        assertThat(listTrash("/"))
                .extracting(TrashEntryStatus::getPath)
                .containsExactly("/c/cleared/1", "/c/day/1", "/c/hold/short/1");
        assertThat(cluster.waitForResult(asyncClient.getRetention("/c/hold/1")).getDirectoryPath())
                .isEqualTo("/c/hold");
    }

    @Test
    void idleClusterLosesAtMostAMinuteAtAFailoverAndFreesTheSpace() throws IOException {
        setRetention("/", POLICY);
        writeFile("/a");
        var chunkId = new ChunkId(cluster.getFile("/a").id(), 0);
        cluster.runFor(PERIOD.minusSeconds(10));

        cluster.crashLeader().startProcess();
        cluster.runFor(Duration.ofSeconds(80));
        assertThat(listTrash("/")).hasSize(1);

        cluster.runFor(TRASH_PERIOD);
        assertThat(cluster.listSealedReplicaHolders(chunkId)).isEmpty();
    }

    @Test
    void waitsInsteadOfEvictingTrashEntries() throws IOException {
        createEmptyFiles("/tree", MAX_TRASH_FILES + 500);
        setRetention("/tree", RetentionPolicies.ofPeriod(Duration.ofSeconds(1)));

        for (int expectedCount : List.of(1000, 1000, 500)) {
            cluster.runFor(Duration.ofSeconds(10));
            assertThat(listAlertKinds()).isEqualTo(expectedCount == 1000 ? List.of("retention_delayed") : List.of());
            assertThat(cluster.waitForResult(asyncClient.emptyTrash("/"))).isEqualTo(expectedCount);
        }
        assertThat(cluster.listFiles()).isEmpty();
    }

    @Test
    void expiresFilesWhileOtherDirectoriesFillTheTrash() throws IOException {
        createEmptyFiles("/cameras/expiring", MAX_TRASH_FILES);
        setRetention("/cameras", RetentionPolicies.ofPeriod(Duration.ofSeconds(1)));
        for (String path : createEmptyFiles("/deleting", MAX_TRASH_FILES + 100)) {
            deletePath(path);
        }
        createEmptyFiles("/cameras/quiet", 50);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listTrash("/cameras/quiet")).hasSize(50);
        assertThat(listTrash("/cameras/expiring")).hasSize(MAX_TRASH_FILES / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/cameras/stream-%2$d", "/cameras/live/%1$d-%2$d"})
    void expiresQuietDirectoryBesideManyBusyOnesOfTheSamePolicy(String busyDirectoryFormat) throws IOException {
        setRetention("/", RetentionPolicies.ofPeriod(Duration.ofSeconds(1)));
        for (int round = 0; round < 12; round++) {
            for (int stream = 0; stream < 10; stream++) {
                createEmptyFiles(busyDirectoryFormat.formatted(round, stream), 20 * round, 20);
            }
            cluster.runFor(Duration.ofSeconds(3));
        }
        createEmptyFiles("/cameras/quiet", 50);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listAlertKinds()).containsExactly("retention_delayed");
        assertThat(listTrash("/cameras/quiet")).hasSize(50);
    }

    @Test
    void onlyAdministratorWeakensRetention() throws IOException {
        for (String path : List.of("/c/evidence/1", "/c/evidence/2", "/c/day/1", "/c/old/short/1", "/unlimited")) {
            writeFile(path);
        }
        for (String path : List.of("/c/nested/empty", "/c/plain")) {
            cluster.waitForResult(asyncClient.createDirectory(path, true));
        }
        setRetention("/c", POLICY);
        setRetention("/c/evidence", RetentionPolicies.FOREVER);
        setRetention("/c/nested/empty", RetentionPolicies.FOREVER);
        setRetention("/c/old/short", RetentionPolicies.ofPeriod(PERIOD.dividedBy(2)));
        deletePath("/c/old");
        cluster.waitForResult(asyncClient.renamePath("/c/nested", "/c/day/nested", false));
        AsyncClient writer = createClient("writer", Permission.WRITE);
        cluster.waitForResult(writer.deletePath("/c/evidence/2", false));

        for (CompletableFuture<Void> result : List.of(
                writer.deletePath("/c/day/nested/empty", false),
                writer.deletePathPermanently("/c/day", true),
                writer.renamePath("/c/day/nested/empty", "/c/renamed", false),
                writer.renamePath("/c/day", "/c/renamed", false),
                writer.renamePath("/c/plain", "/c/day/nested/empty", true),
                writer.renamePath("/c/evidence/1", "/c/1", false),
                writer.renamePath("/unlimited", "/c/1", false),
                writer.restorePath("/c/evidence/2", 0, "/c/new/2"),
                writer.restorePath("/c/old", 0, "/c/evidence/old"))) {
            assertThatThrownBy(() -> cluster.waitForResult(result))
                    .isInstanceOf(PermissionDeniedException.class)
                    .hasMessageContaining("only an admin");
        }

        cluster.waitForResult(writer.restorePath("/c/evidence/2", 0, "/c/evidence/2"));
        cluster.waitForResult(writer.renamePath("/c/day/1", "/c/evidence/3", false));
        cluster.waitForResult(createClient("admin", Permission.ADMIN).deletePath("/c/day/nested", true));
        cluster.waitForResult(writer.deletePath("/c/day", true));
    }

    private void assertExpiresAfterPeriod(String path) throws IOException {
        cluster.runFor(PERIOD.minusSeconds(2));
        assertThat(listTrash(path)).isEmpty();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(listTrash(path)).extracting(TrashEntryStatus::getCause).containsExactly(DeletionCause.EXPIRED);
    }

    private void setRetention(String path, RetentionPolicy policy) throws IOException {
        cluster.waitForResult(asyncClient.setRetention(path, policy));
    }
}
