package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskFaultTest {
    @TempDir
    Path directory;

    enum Damage {
        LOG,
        TERM,
        IMAGE,
        IMAGE_POSITION,
        MISSING_IMAGE
    }

    @ParameterizedTest
    @EnumSource
    void damagedMemberSetsStateAsideAndRefillsBeforeItLeads(Damage damage) throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.FREQUENT_IMAGES)) {
            group.commitEntriesUntil(
                    "the logs are purged",
                    () -> group.members.stream()
                            .allMatch(member -> member.findImage().isPresent() && member.hasPurgedLog()));
            TestMember damagedMember = group.waitForLeader();
            group.members.forEach(TestMember::stop);
            Path image = damagedMember.findImage().orElseThrow();
            switch (damage) {
                case LOG ->
                    TestGroup.flipMiddleBit(damagedMember.listFiles("raft/log").getFirst());
                case TERM -> TestGroup.flipMiddleBit(damagedMember.directory.resolve("raft/term"));
                case IMAGE -> TestGroup.flipMiddleBit(image);
                case IMAGE_POSITION -> TestGroup.flipMiddleBit(image.resolveSibling("position"));
                case MISSING_IMAGE ->
                    FileUtils.cleanDirectory(
                            damagedMember.directory.resolve("raft/images").toFile());
            }

            TestGroup.startMembers(group.members);

            assertThat(group.waitForLeader().stateMachine.entries).containsSubsequence(group.acknowledgedEntries);
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(damagedMember.directory.resolve("damaged/term")).exists();
        }
    }

    @Test
    void damagedMemberDeletesNoFileOfTheOperator() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember member = group.getOtherMembers(group.waitForLeader()).getFirst();
            member.stop();
            TestGroup.flipMiddleBit(member.directory.resolve("raft/term"));
            Files.createFile(
                    Files.createDirectory(member.directory.resolve("damaged")).resolve("notes.txt"));

            member.start();

            assertThat(member.directory.resolve("damaged/term")).exists();
            assertThat(member.directory.resolve("damaged.1/notes.txt")).exists();
        }
    }

    @Test
    void twoDamagedLogsOfFiveLoseNothing() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.subList(3, 5).forEach(TestMember::stop);
            group.commitEntries(10);
            group.members.forEach(TestMember::stop);
            for (TestMember member : group.members.subList(0, 2)) {
                TestGroup.flipMiddleBit(member.listFiles("raft/log").getFirst());
            }

            TestGroup.startMembers(group.members);

            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void damagedMajorityElectsNobodyUntilOperatorOverrides() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.getLast().stop();
            group.commitEntries(10);
            group.members.forEach(TestMember::stop);
            for (TestMember member : group.members.subList(0, 2)) {
                TestGroup.flipMiddleBit(member.listFiles("raft/log").getFirst());
            }
            TestGroup.startMembers(group.members);
            // A second start finds valid, empty state, which must still count as lost.
            group.members.forEach(TestMember::stop);
            TestGroup.startMembers(group.members);

            group.assertNoElection();
            TestMember first = group.members.getFirst();
            assertThat(first.findAlert("vote_gate_closed").orElseThrow().getCause())
                    .contains(group.members.get(1).address + " (has no state)");

            first.overrideVoteGate();
            group.acknowledgedEntries.subList(3, 13).clear();
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void onlyMemberRefusesToStartOnDamagedLog() throws IOException {
        try (var group = new TestGroup(directory, 1, TestGroup.NO_IMAGES)) {
            group.commitEntries(10);
            TestMember member = group.members.getFirst();
            member.stop();
            Path segment = member.listFiles("raft/log").getFirst();
            TestGroup.flipMiddleBit(segment);

            assertThatThrownBy(member::start).hasMessageContaining("no other member to refill it");
            assertThat(segment).exists();
        }
    }

    @Test
    void leaderWhoseDiskFillsMidEntryStopsAndRejoinsAfterRestart() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(5);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            leader.nextSync.set(new StorageDevice() {
                @Override
                public void syncLogSegment(FileChannel channel) throws IOException {
                    channel.truncate(channel.size() - 100);
                    // A closed channel leaves the partial record in the file.
                    channel.close();
                    throw new IOException("No space left on device");
                }
            });

            group.commitEntriesUntil("the leader fails", () -> leader.fatalError != null);
            assertThat(leader.fatalError).hasMessageContaining("No space left on device");
            leader.stop();
            group.commitEntries(5);
            leader.start();

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(leader.directory.resolve("damaged")).doesNotExist();
        }
    }

    @Test
    void failedSyncIsNeverAcknowledgedNorCoveredByLaterSync() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(5);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            List<TestMember> followers = group.getOtherMembers(leader);
            followers.getLast().isIsolated = true;
            TestMember follower = followers.getFirst();
            long syncedBytes = follower.getLogSizeBytes();
            follower.nextSync.set(new StorageDevice() {
                @Override
                public void syncLogSegment(FileChannel channel) throws IOException {
                    throw new IOException("Input/output error");
                }
            });

            assertThat(leader.proposeEntry("unsynced")).isNotNull();

            assertThat(follower.fatalError).hasMessageContaining("Input/output error");
            assertThat(follower.getLogSizeBytes()).isEqualTo(syncedBytes);
            follower.stop();
            followers.getLast().isIsolated = false;
            follower.start();
            group.commitEntries(5);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void refusesEntriesOnNearlyFullDisksAndMovesLeadershipToMemberWithSpace() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            // The leader's disk fills last. It would otherwise hand over to a member that has not measured its own yet.
            for (TestMember member : Iterables.concat(group.getOtherMembers(leader), List.of(leader))) {
                member.usableBytes = 1 << 20;
                waitUntil(
                        "the disk is measured",
                        () -> member.findAlert("metadata_disk_full").isPresent());
            }

            assertThat(leader.proposeEntry("refused").getCode()).isEqualTo(ErrorCode.NO_SPACE);
            TestMember successor = group.getOtherMembers(leader).getFirst();
            successor.usableBytes = Long.MAX_VALUE;
            group.commitEntries(5);

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(successor.stateMachine.hasLed).isTrue();
            assertThat(successor.stateMachine.entries).doesNotContain("refused");
        }
    }

    @Test
    void leaderWhoseSyncsHangHandsOverAndLaterCatchesUp() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(5);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            var release = new CompletableFuture<Boolean>();
            leader.nextSync.set(new StorageDevice() {
                @Override
                public void syncLogSegment(FileChannel channel) throws IOException {
                    release.join();
                    channel.force(false);
                }
            });
            try {
                group.commitEntries(1);
                waitUntil("another member leads", () -> !group.waitForLeader().equals(leader));
                group.commitEntries(5);
            } finally {
                release.complete(true);
            }
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void leaderWithFullDiskSkipsTheNearestFollowerIfItLags() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            List<TestMember> healthyFollowers = group.getOtherMembers(leader).subList(1, 4);
            // Only the probes of a transfer are sent from virtual threads.
            leader.dropsRequest = (peer, request) -> {
                if (request instanceof ProbeRequest
                        && Thread.currentThread().isVirtual()
                        && healthyFollowers.contains(peer)) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(40));
                }
                return !healthyFollowers.contains(peer)
                        && request instanceof AppendEntriesRequest append
                        && append.getEntriesCount() > 0;
            };
            group.commitEntries(5);

            leader.usableBytes = 1 << 20;

            waitUntil(
                    "a healthy follower leads", () -> healthyFollowers.stream().anyMatch(TestMember::isLeader));
        }
    }

    @Test
    void noElectionCheckNoticesMajorityThatCanElect() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            group.waitForLeader().stop();

            assertThatThrownBy(group::assertNoElection).hasMessageContaining("leaders");
        }
    }

    @Test
    void givesUpTheReserveToStoreATermOnAFullDisk() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
            waitUntil("the reserve exists", () -> Files.exists(follower.directory.resolve("reserve")));
            follower.failsNextTermWrite.set(true);

            group.transferLeadership(follower);

            assertThat(follower.fatalError).isNull();
        }
    }

    @Test
    void foreignFileInTheLogStopsTheStartAndIsNoDamage() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            TestMember member = group.members.getFirst();
            member.stop();
            Files.createFile(member.directory.resolve("raft/log/notes.txt"));

            assertThatThrownBy(member::start).hasMessageContaining("notes.txt is not a log segment");
            assertThat(member.directory.resolve("damaged")).doesNotExist();
        }
    }

    /** A directory in the place of a file fails each read, and a link to itself fails each {@code stat}. */
    @Test
    void failedReadStopsTheStartAndIsNoDamage() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.FREQUENT_IMAGES)) {
            TestMember member = group.members.getFirst();
            group.commitEntriesUntil("an image exists", () -> member.findImage().isPresent());
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);
            Path image = member.findImage().orElseThrow();
            for (Path file : List.of(
                    member.directory.resolve("raft/term"),
                    member.listFiles("raft/log").getFirst(),
                    image,
                    image.resolveSibling("position"))) {
                Path savedFile = Files.move(file, directory.resolve("saved"));
                Files.createDirectory(file);
                // An empty directory has size 0 on some file systems.
                Files.createFile(file.resolve("content"));
                assertStartFailsAndKeepsState(member);
                FileUtils.deleteDirectory(file.toFile());
                Files.move(savedFile, file);
            }
            Path marker = member.directory.resolve("raft/incomplete");
            Files.deleteIfExists(marker);
            Files.createSymbolicLink(marker, marker);
            assertStartFailsAndKeepsState(member);
            Files.delete(marker);

            TestGroup.startMembers(group.members);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    private static void assertStartFailsAndKeepsState(TestMember member) {
        assertThatThrownBy(member::start).hasMessageContaining("which is kept");
        assertThat(member.directory.resolve("damaged")).doesNotExist();
        member.stop();
    }

    /** A full copy-on-write file system refuses even the overwrite of the last append. */
    @Test
    void failedWriteStopsTheStartAndIsNoDamage() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);
            for (TestMember member : group.members) {
                member.nextSync.set(new StorageDevice() {
                    @Override
                    public void syncLogSegment(FileChannel channel) throws IOException {
                        throw new IOException("No space left on device");
                    }
                });

                assertThatThrownBy(member::start).hasMessageContaining("No space left on device");
                assertThat(member.directory.resolve("damaged")).doesNotExist();
                member.stop();
            }

            TestGroup.startMembers(group.members);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }
}
