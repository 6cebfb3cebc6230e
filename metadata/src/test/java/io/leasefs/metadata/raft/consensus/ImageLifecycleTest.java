package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.leasefs.metadata.raft.LogLimits;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageLifecycleTest {
    @TempDir
    Path directory;

    @Test
    void boundsLogWhileFollowerIsDownAndInstallsImageOnIt() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.FREQUENT_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
            follower.stop();

            group.commitEntries(500);
            group.commitEntriesUntil(
                    "the logs shrink",
                    () -> group.getOtherMembers(follower).stream()
                            .allMatch(member -> member.getLogSizeBytes() < 250_000));
            follower.start();

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(follower.stateMachine.loadedImageCount).hasPositiveValue();
            group.commitEntries(5);
            group.members.forEach(TestMember::stop);
            TestGroup.startMembers(group.members);
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(group.members).noneMatch(member -> Files.exists(member.directory.resolve("damaged")));
        }
    }

    @Test
    void writesImageAfterThresholdEntryCount() throws IOException {
        try (var group = new TestGroup(directory, 1, new LogLimits(1 << 30, 10, 1 << 30, 0))) {
            group.commitEntries(10);
            TestMember member = group.members.getFirst();
            waitUntil("an image exists", () -> member.findImage().isPresent());

            try (InputStream input = Files.newInputStream(member.findImage().orElseThrow())) {
                assertThat(ListStateMachine.parseImage(input)).isEqualTo(group.acknowledgedEntries);
            }
        }
    }

    /** JRaft lists the directory after the member has read its image, and takes a failed listing for an empty one. */
    @Test
    void refusesToStartIfTheImageVanishesFromTheSecondListing() throws IOException {
        try (var group = new TestGroup(directory, 1, new LogLimits(1 << 30, 10, 1 << 30, 0))) {
            group.commitEntries(10);
            TestMember member = group.members.getFirst();
            waitUntil("an image exists", () -> member.findImage().isPresent());
            member.stop();
            File snapshot = member.findImage().orElseThrow().getParent().toFile();
            File hiddenSnapshot = directory.resolve("hidden").toFile();
            var measurementCount = new AtomicInteger();
            // The member measures its space once before it reads the image, and once after.
            member.onSpaceMeasured = () -> {
                if (measurementCount.incrementAndGet() == 2) {
                    assertThat(snapshot.renameTo(hiddenSnapshot)).isTrue();
                }
            };

            assertThatIOException().isThrownBy(member::start);

            member.stop();
            assertThat(hiddenSnapshot.renameTo(snapshot)).isTrue();
            member.start();
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void writesImagesLessOftenAsTheyGrow() throws IOException {
        try (var group = new TestGroup(directory, 1, new LogLimits(1024, 1000, 1 << 30, 0))) {
            TestMember member = group.waitForLeader();
            List<Integer> entryCounts = member.stateMachine.entryCountsOfImages;
            group.commitEntries(600);
            int firstIndex = entryCounts.size();

            // At this pace, images that ignored their size would follow each other within a few entries.
            group.commitEntriesUntil("three more images have started", () -> {
                LockSupport.parkNanos(50_000_000);
                return entryCounts.size() > firstIndex + 2;
            });

            // One entry reaches the configured threshold, and 25 entries reach a 24th of the image.
            for (int index = firstIndex + 1; index <= firstIndex + 2; index++) {
                assertThat(entryCounts.get(index) - entryCounts.get(index - 1)).isGreaterThan(20);
            }
        }
    }

    @Test
    void badImageLicensesNoPurgeAndMemberRestartsFromPreviousImage() throws IOException {
        try (var group = new TestGroup(directory, 1, TestGroup.FREQUENT_IMAGES)) {
            TestMember member = group.members.getFirst();
            group.commitEntriesUntil("an image exists", () -> member.findImage().isPresent());

            member.stateMachine.writesBadImages = true;
            group.commitEntriesUntil(
                    "the image fails", () -> member.findAlert("image_failed").isPresent());
            Path intactImage = member.findImage().orElseThrow();
            int imageCount = member.stateMachine.startedImageCount.get();
            waitUntil("the image is retried", () -> member.stateMachine.startedImageCount.get() > imageCount);
            member.stop();

            assertThat(member.findImage()).contains(intactImage);
            member.start();
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void followerThatWritesLongImageRedirectsAndTakesPartInFailover() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.FREQUENT_IMAGES)) {
            group.members.forEach(member -> member.stateMachine.imageRelease = new CompletableFuture<>());
            group.commitEntriesUntil(
                    "every member writes an image",
                    () -> group.members.stream().allMatch(member -> member.stateMachine.startedImageCount.get() > 0));
            TestMember leader = group.waitForLeader();
            TestMember follower = group.getOtherMembers(leader).getFirst();

            waitUntil(
                    "the follower names the leader",
                    () -> follower.getStatus().getLeaderAddress().equals(group.waitForLeader().address));
            leader.stop();
            group.commitEntries(5);

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(group.getOtherMembers(leader))
                    .allMatch(member -> member.findImage().isEmpty());
        }
    }

    @Test
    void throttlesEntriesUntilImageCatchesUp() throws IOException {
        try (var group = new TestGroup(directory, 1, new LogLimits(2000, 1000, 5000, 0))) {
            TestMember member = group.waitForLeader();
            member.stateMachine.imageRelease = new CompletableFuture<>();
            group.commitEntries(10);

            Failure failure = member.proposeEntry("refused");

            assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(member.findAlert("image_backlog")).isPresent();
            member.stateMachine.imageRelease.complete(null);
            group.commitEntries(10);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void leaderReplacesItsDamagedImageInsteadOfSpreadingIt() throws IOException {
        try (var group = new TestGroup(directory, 3, new LogLimits(1 << 30, 10, 1 << 30, 0))) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
            follower.stop();
            // Each image is at the end of the log, so the next one needs a new log index.
            for (int entryCount : new int[] {9, 10}) {
                List<Optional<Path>> oldImages = group.getOtherMembers(follower).stream()
                        .map(TestMember::findImage)
                        .toList();
                group.commitEntries(entryCount);
                waitUntil(
                        "new images exist",
                        () -> group.getOtherMembers(follower).stream()
                                .noneMatch(member -> oldImages.contains(member.findImage())));
            }
            for (TestMember member : group.getOtherMembers(follower)) {
                TestGroup.flipMiddleBit(member.findImage().orElseThrow());
            }

            follower.start();

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(follower.stateMachine.loadedImageCount).hasPositiveValue();
        }
    }

    @Test
    void obstructedTemporaryDirectoryDoesNotStopTheMember() throws IOException {
        try (var group = new TestGroup(directory, 1, new LogLimits(1 << 30, 10, 1 << 30, 0))) {
            TestMember member = group.waitForLeader();
            Files.createSymbolicLink(member.directory.resolve("raft/images/temp"), directory.resolve("missing"));

            group.commitEntries(10);

            waitUntil("the image fails", () -> {
                assertThat(member.fatalError).isNull();
                return member.findAlert("image_failed").isPresent();
            });
            Files.deleteIfExists(member.directory.resolve("raft/images/temp"));
            waitUntil("an image exists", () -> member.findImage().isPresent());
        }
    }
}
