package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.raft.LogLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three members cannot store an image, while its log works. */
class StalledImageTest {
    /** A leader throttles after 20 entries without an image, and refuses after 40. */
    private static final LogLimits LIMITS = new LogLimits(4000, 1000, 20_000, 0);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderHandsOver(boolean doImagesHang) throws IOException {
        try (var group = new TestGroup(directory, 3, LIMITS)) {
            group.commitEntries(1);
            TestMember leader = group.waitForLeader();
            leader.stateMachine.writesBadImages = !doImagesHang;
            leader.stateMachine.imageRelease =
                    doImagesHang ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);

            group.commitEntries(60);

            assertThat(group.waitForLeader()).isNotSameAs(leader);
            leader.stateMachine.writesBadImages = false;
            leader.stateMachine.imageRelease.complete(null);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void followerBoundsItsLogAndIsNotMadeLeader() throws IOException {
        try (var group = new TestGroup(directory, 3, LIMITS)) {
            group.commitEntries(1);
            TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
            follower.stateMachine.imageRelease = new CompletableFuture<>();
            group.commitEntriesUntil(
                    "the follower reaches its limit", () -> follower.stateMachine.entries.size() >= 43);
            long logBytes = follower.getLogSizeBytes();

            group.commitEntries(100);

            assertThat(follower.getLogSizeBytes()).isLessThan(logBytes + 10_000);
            assertThat(group.waitForLeader().transferLeadership(follower)).contains("cannot store an image");
            follower.stateMachine.imageRelease.complete(null);
            group.assertAcknowledgedEntriesEverywhere();
            waitUntil("the follower has an image", () -> follower.findImage().isPresent());
        }
    }
}
