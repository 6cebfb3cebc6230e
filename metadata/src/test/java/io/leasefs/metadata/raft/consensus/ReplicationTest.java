package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.raft.storage.ChecksummedFiles;
import io.leasefs.metadata.raft.transport.MemberMessages;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void readsEveryAcknowledgedEntryAfterRestartOfAllMembers(int memberCount) throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            group.commitEntries(20);
            group.assertAcknowledgedEntriesEverywhere();

            group.members.forEach(TestMember::stop);
            TestGroup.startMembers(group.members);

            assertThat(group.waitForLeader().stateMachine.entries).containsSubsequence(group.acknowledgedEntries);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void continuesAfterLeaderStopsAndRefusesEntryOfEarlierTerm() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(5);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember oldLeader = group.waitForLeader();
            long oldTerm = oldLeader.stateMachine.leaderTerm;

            oldLeader.stop();
            Failure failure = group.waitForLeader().proposeEntry(oldTerm, "stale");
            group.commitEntries(5);
            oldLeader.start();

            assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_LEADER);
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(oldLeader.stateMachine.entries).doesNotContain("stale");
        }
    }

    @Test
    void deposedLeaderPassesNoReadBarrierAndDropsItsUncommittedEntry() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(5);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember oldLeader = group.waitForLeader();

            oldLeader.isIsolated = true;
            var proposal = CompletableFuture.supplyAsync(() -> oldLeader.proposeEntry("uncommitted"));
            assertThat(oldLeader.readEntries().join()).isEmpty();
            group.commitEntries(1);

            assertThat(oldLeader.readEntries().join()).isEmpty();
            assertThat(proposal.join().getCode()).isEqualTo(ErrorCode.NOT_LEADER);
            oldLeader.isIsolated = false;
            group.assertAcknowledgedEntriesEverywhere();
            oldLeader.stop();
            oldLeader.start();
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(oldLeader.stateMachine.entries).doesNotContain("uncommitted");
        }
    }

    /** One follower accepts each heartbeat while another rejects it. Appends keep the leader from stepping down. */
    @Test
    void readBarrierCountsNoRejectedHeartbeat() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            long term = leader.getStatus().getTerm();
            TestMember acceptingMember = group.getOtherMembers(leader).getFirst();
            TestMember rejectingMember = group.getOtherMembers(leader).getLast();
            rejectingMember.stop();
            DurableFiles.deletePath(rejectingMember.directory);
            leader.dropsRequest = (peer, _) -> peer.equals(rejectingMember);
            rejectingMember.start();
            leader.dropsRequest = (peer, request) -> !peer.equals(acceptingMember)
                    && MemberMessages.isHeartbeat(request) != peer.equals(rejectingMember);

            for (int round = 0; round < 5000; round++) {
                leader.submitEntry(term, "entry");
                boolean isConfirmed = leader.readEntries().join().isPresent();
                assertThat(isConfirmed && leader.getStatus().getTerm() == term)
                        .as("two of five members confirm round %d", round)
                        .isFalse();
            }
        }
    }

    @Test
    void readBarrierWaitsUntilSlowEventLoopHasAppliedCommittedEntries() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
            var release = new CompletableFuture<Void>();
            follower.getLoop().execute(release::join);
            CompletableFuture<Optional<List<String>>> read;
            try {
                group.commitEntries(300);
                read = follower.readEntries();
            } finally {
                release.complete(null);
            }

            assertThat(read.join().orElseThrow()).containsSubsequence(group.acknowledgedEntries);
        }
    }

    @Test
    void leaderWithSlowLinkGivesWay() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();

            // Entries arrive in time, so no follower sees a silence.
            leader.responseDelayMillis = 100;
            group.commitEntriesUntil(
                    "another member leads", () -> !group.waitForLeader().equals(leader));

            leader.responseDelayMillis = 0;
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void electedMemberWithUnappliedLogHandsOverToMemberThatHasAppliedIt() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            TestMember leader = group.waitForLeader();
            TestMember slowMember = group.getOtherMembers(leader).getFirst();
            long firstTerm = leader.stateMachine.leaderTerm;
            slowMember.stateMachine.applyRelease = new CompletableFuture<>();
            try {
                for (int count = 0; count < 2 * LeadershipMonitor.MAX_CANDIDATE_BACKLOG; count++) {
                    leader.submitEntry(firstTerm, group.createEntry());
                }
                group.commitEntries(1);

                waitUntil("the slow member is elected", () -> {
                    leader.transferLeadership(slowMember);
                    return leader.getStatus().getTerm() > firstTerm;
                });

                waitUntil(
                        "another member leads in a later term",
                        () -> group.getOtherMembers(slowMember).stream()
                                .anyMatch(member -> member.stateMachine.leaderTerm > firstTerm));
            } finally {
                slowMember.stateMachine.applyRelease.complete(null);
            }
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void memberWithUnappliedLogDefersItsCandidacyOnlyBriefly() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            TestMember follower = group.getOtherMembers(leader).getFirst();
            follower.stateMachine.applyRelease = new CompletableFuture<>();
            assertThat(follower.isCandidacyDeferred()).isFalse();

            for (int count = 0; count < 2 * LeadershipMonitor.MAX_CANDIDATE_BACKLOG; count++) {
                leader.submitEntry(leader.stateMachine.leaderTerm, group.createEntry());
            }
            waitUntil("the follower defers", follower::isCandidacyDeferred);
            follower.isIsolated = true;
            waitUntil("the deferral ends", () -> !follower.isCandidacyDeferred());

            follower.stateMachine.applyRelease.complete(null);
            follower.isIsolated = false;
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** The stopped member stands for one that is still loading its image. */
    @Test
    void restartedMemberReplaysItsLogWhileAnotherIsStarting() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(20);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);
            TestMember member = group.members.getFirst();

            TestGroup.startMembers(group.members.subList(0, 2));
            waitUntil(
                    "the member has replayed its log",
                    () -> member.stateMachine.entries.containsAll(group.acknowledgedEntries));

            TestGroup.startMembers(group.members.subList(2, 3));
            group.commitEntries(20);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** An old copy of the log may hold other entries at the index of a newer hint. */
    @Test
    void restartedMemberIgnoresCommitHintOfOtherLog() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(20);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);
            TestMember member = group.members.getFirst();
            ChecksummedFiles.writeChecksummedFile(
                    member.directory.resolve("raft/commit-hint"),
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(10)
                            .putLong(1000)
                            .array());

            TestGroup.startMembers(List.of(member));
            waitUntil("the member has probed the others", () -> member.getMaintenanceRoundCount() > 10);

            assertThat(member.stateMachine.entries).isEmpty();
        }
    }
}
