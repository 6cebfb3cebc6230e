package io.leasefs.simulator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import io.leasefs.client.ChangeFeed;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeFeedTest extends LifecycleFixture {
    @Test
    void reportsDirectoriesOnceAndNamesNothingOutsideThePath() throws IOException {
        writeFile("/other/a");
        ChangeFeed feed = startFeed("/cameras/7");

        writeFile("/cameras/70/a");
        writeFile("/cameras/7/day/a");
        renamePath("/other/a", "/cameras/7/b");
        renamePath("/cameras/7/day", "/cameras/7/night");
        renamePath("/cameras/7/b", "/other/b");
        deletePath("/cameras");
        restorePath("/cameras");

        assertThat(cluster.waitForResult(feed.readChanges()))
                .map(change ->
                        Joiner.on(' ').join(Iterables.skip(change.listFields().values(), 1)))
                .containsExactly(
                        "created /cameras/7/day/a 0 file true",
                        "closed /cameras/7/day/a 10000 file false",
                        "renamed /cameras/7/b 10000 file false",
                        "renamed /cameras/7/night 0 directory false /cameras/7/day",
                        "deleted /cameras/7/b 10000 file false",
                        "deleted /cameras/7 0 directory false",
                        "created /cameras/7 0 directory false");
    }

    @Test
    void continuesAfterAnEventOnceAllServersHaveRestarted() throws IOException {
        ChangeFeed feed = startFeed("/");
        cluster.getLogGroup().setImageInterval(5);
        createEmptyFiles("/d", 100);
        List<ChangeFeed.Change> changes = cluster.waitForResult(feed.readChanges());

        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);

        assertThat(changes).hasSize(200);
        assertThat(cluster.waitForResult(
                        new ChangeFeed(asyncClient, "/", changes.get(9).cursor()).readChanges()))
                .isEqualTo(changes.subList(10, 200));
    }

    @Test
    void refusesCursorWhoseEventsAreGone() throws IOException {
        ChangeFeed feed = startFeed("/quiet");
        cluster.getLogGroup().setImageInterval(100_000);
        createEmptyFiles(("/" + "d".repeat(250)).repeat(16), 2200);

        assertThatThrownBy(() -> cluster.waitForResult(feed.readChanges())).hasMessageContaining("too old");
    }

    @Test
    void refusesCursorFromBeforeRestore() throws IOException {
        ChangeFeed feed = startFeed("/");

        cluster.restoreBackup(cluster.takeBackup());

        assertThatThrownBy(() -> cluster.waitForResult(feed.readChanges()))
                .hasMessageContaining("a restore has undone events");
    }

    @Test
    void needsReadPermission() throws IOException {
        var feed = new ChangeFeed(createClient("camera", Permission.RECORD), "/", "");

        assertThatThrownBy(() -> cluster.waitForResult(feed.readChanges()))
                .isInstanceOf(PermissionDeniedException.class);
    }

    @Test
    void longPollDoesNotDelayTheSearchForAnotherLeader() throws IOException {
        cluster.waitForResult(asyncClient.createDirectory("/first", false));
        assertThat(cluster.waitForResult(startFeed("/quiet").readChanges())).isEmpty();
        cluster.runFor(Duration.ofMillis(200));

        cluster.waitForLeader().pauseProcess();
        CompletableFuture<Void> creation = asyncClient.createDirectory("/second", false);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(creation).isCompleted();
    }

    private ChangeFeed startFeed(String path) throws IOException {
        var feed = new ChangeFeed(asyncClient, path, "");
        assertThat(cluster.waitForResult(feed.readChanges())).isEmpty();
        return feed;
    }

    private void renamePath(String sourcePath, String targetPath) throws IOException {
        cluster.waitForResult(asyncClient.renamePath(sourcePath, targetPath, false));
    }
}
