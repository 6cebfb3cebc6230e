package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.wire.Alert;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RolledBackMemberTest {
    @TempDir
    Path directory;

    /** A bare majority commits, all of it stops, and one of its members returns without those entries. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void memberWithEmptyOrOldDiskCannotUndoAcknowledgedEntries(int memberCount, boolean isDiskEmpty)
            throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            TestMember rolledBackMember = group.members.getFirst();
            List<TestMember> currentMembers = group.members.subList(1, memberCount / 2 + 1);
            List<TestMember> laggingMembers = group.members.subList(memberCount / 2 + 1, memberCount);
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            Path oldDisk = rolledBackMember.createSpareDisk(isDiskEmpty);
            laggingMembers.forEach(member -> member.isIsolated = true);
            group.commitEntries(3);

            currentMembers.forEach(TestMember::stop);
            rolledBackMember.stopAndReplaceDisk(oldDisk);
            waitUntil(
                    "the isolated members step down",
                    () -> laggingMembers.stream().noneMatch(TestMember::isLeader));
            laggingMembers.forEach(member -> member.isIsolated = false);
            rolledBackMember.start();

            group.assertNoElection();
            assertThat(rolledBackMember.readEntries().join()).isEmpty();
            Alert alert = rolledBackMember.findAlert("vote_gate_closed").orElseThrow();
            assertThat(alert.getCause()).contains(currentMembers.getFirst().address);
            assertThat(alert.getRemedy()).contains("leasefs admin override-vote-gate " + rolledBackMember.address);
            TestGroup.startMembers(currentMembers);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** Only the leader knows of the acknowledgement, and the gate of the wiped member opens without the leader. */
    @Test
    void forgottenAcknowledgementDoesNotCompleteMajority() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            TestMember rolledBackMember = group.getOtherMembers(leader).get(0);
            TestMember lateMember = group.getOtherMembers(leader).get(1);
            long oldLogSizeBytes = rolledBackMember.getLogSizeBytes();
            leader.dropsRequest = (peer, request) -> hasEntries(request) && !peer.equals(rolledBackMember);
            String entry = group.createEntry();
            var isAcknowledged = new AtomicBoolean();
            leader.onResponse = (peer, request) -> {
                if (peer.equals(rolledBackMember)
                        && request instanceof AppendEntriesRequest append
                        && append.getData().toStringUtf8().contains(entry)) {
                    isAcknowledged.set(true);
                }
            };
            var failure = leader.submitEntry(leader.stateMachine.leaderTerm, entry);
            waitUntil(
                    "one follower stores the entry",
                    () -> rolledBackMember.getLogSizeBytes() > oldLogSizeBytes || failure.get() != null);
            waitUntil("the leader has its acknowledgement", () -> isAcknowledged.get() || failure.get() != null);
            // A round trip through the leader gives the acknowledgement time to be counted.
            rolledBackMember.readEntries().join();

            rolledBackMember.stop();
            DurableFiles.deletePath(rolledBackMember.directory);
            leader.dropsRequest = (peer, request) -> hasEntries(request) || peer.equals(rolledBackMember);
            rolledBackMember.dropsRequest = (peer, _) -> peer.equals(leader);
            rolledBackMember.start();
            waitUntil(
                    "the gate opens",
                    () -> rolledBackMember.findAlert("vote_gate_closed").isEmpty());
            leader.dropsRequest = (peer, request) ->
                    (hasEntries(request) && !peer.equals(lateMember)) || peer.equals(rolledBackMember);
            waitUntil("the proposal ends", () -> failure.get() != null || leader.stateMachine.entries.contains(entry));
            if (failure.get() == null) {
                group.acknowledgedEntries.add(entry);
            }

            leader.stop();
            lateMember.stop();
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    private static boolean hasEntries(Message request) {
        return request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
    }

    @Test
    void overrideElectsLeaderWhileThirdMemberIsDown() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember member = group.members.getFirst();
            group.members.getLast().stop();
            member.stop();
            member.start();

            member.overrideVoteGate();

            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(member.getStatus().getAlertsList()).isEmpty();
        }
    }

    /** To the four members, this is the same as a restart with current disks. */
    @Test
    void twoOldDisksOfFiveWaitForTheOnlyCurrentMember() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            Path firstDisk = group.members.get(0).createSpareDisk(false);
            Path secondDisk = group.members.get(1).createSpareDisk(false);
            group.members.subList(2, 4).forEach(TestMember::stop);
            group.commitEntries(3);
            group.members.forEach(TestMember::stop);
            group.members.get(0).stopAndReplaceDisk(firstDisk);
            group.members.get(1).stopAndReplaceDisk(secondDisk);

            TestGroup.startMembers(group.members.subList(0, 4));

            group.assertNoElection();
            group.members.getLast().start();
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void fourMembersOfFiveRestartWithoutTheFifthAfterOverrides() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            restartAllButLastMember(group);
            long roundCount = group.members.get(3).getMaintenanceRoundCount();
            waitUntil(
                    "the members have probed", () -> group.members.get(3).getMaintenanceRoundCount() > roundCount + 1);

            group.members.subList(0, 3).forEach(TestMember::overrideVoteGate);

            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** The restarted members cannot prove that their disks are current. {@code MembershipTest} removes the stopped one first. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void restartedMajorityWaitsForTheStoppedMember(int memberCount) throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            restartAllButLastMember(group);

            group.assertNoElection();
            assertThat(group.members
                            .getFirst()
                            .findAlert("vote_gate_closed")
                            .orElseThrow()
                            .getCause())
                    .contains(group.members.getLast().address);

            group.members.getLast().start();
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    private static void restartAllButLastMember(TestGroup group) throws IOException {
        group.commitEntries(3);
        group.assertAcknowledgedEntriesEverywhere();
        group.members.forEach(TestMember::stop);
        TestGroup.startMembers(group.getOtherMembers(group.members.getLast()));
    }

    /** The last member returns with entries that the override has given up. If it was only cut off, it has applied them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void memberThatReturnsAfterAnOverrideTakesTheNewLog(boolean isRestarted) throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember wipedMember = group.members.get(0);
            TestMember absentMember = group.members.get(2);
            group.transferLeadership(group.members.get(1));
            group.members.get(1).stop();
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            group.acknowledgedEntries.subList(3, 6).clear();
            long lostTerm = absentMember.getStatus().getTerm();
            absentMember.isIsolated = true;
            if (isRestarted) {
                absentMember.stop();
            }
            wipedMember.stopAndReplaceDisk(wipedMember.createSpareDisk(true));
            TestGroup.startMembers(group.members.subList(0, 2));

            group.members.subList(0, 2).forEach(TestMember::overrideVoteGate);
            group.commitEntries(6);
            assertThat(group.waitForLeader().getStatus().getTerm()).isGreaterThan(lostTerm);
            absentMember.isIsolated = false;
            if (!isRestarted) {
                waitUntil("the diverged member stops", () -> absentMember.fatalError != null);
                absentMember.stop();
            }
            absentMember.start();

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(Files.exists(absentMember.directory.resolve("damaged"))).isEqualTo(!isRestarted);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newestDirectoriesCanBePutBackOneAtATime(boolean isStaleLogLonger) throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            List<Path> disks = new ArrayList<>();
            for (TestMember member : group.members) {
                disks.add(member.createSpareDisk(false));
            }
            group.commitEntries(20);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);
            for (int index = 0; index < 3; index++) {
                TestMember member = group.members.get(index);
                Path newestDisk = Files.move(member.directory, directory.resolve("newest-" + index));
                member.stopAndReplaceDisk(disks.set(index, newestDisk));
                member.start();
                member.stateMachine.logState = LogState.LOST_ENTRIES;
            }
            waitUntil(
                    "all members know of the loss",
                    () -> group.members.stream()
                            .allMatch(member -> Files.exists(member.directory.resolve("raft/lost-entries"))));
            if (isStaleLogLonger) {
                for (int index = 0; index < 30; index++) {
                    group.transferLeadership(group.members.get(index % 3));
                }
            }

            for (int index = 0; index < 3; index++) {
                TestMember member = group.members.get(index);
                member.stopAndReplaceDisk(disks.get(index));
                member.start();
                if (index < 2) {
                    waitUntil(
                            "it protects its log",
                            () -> member.findAlert("vote_gate_closed")
                                    .filter(alert -> alert.getCause().contains("have lost entries"))
                                    .isPresent());
                }
            }

            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /**
     * The lost entry has the index of the entry that accepts the loss. It also has that entry's term, or a later one, with
     * which its member could win an election.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void directoryWithLostEntryIsDiscardedAfterTheLossIsAccepted(boolean hasLaterTerm) throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);
            List<Path> oldDisks = new ArrayList<>();
            for (TestMember member : group.members) {
                oldDisks.add(member.createSpareDisk(false));
            }
            TestGroup.startMembers(group.members);
            if (hasLaterTerm) {
                group.members.forEach(group::transferLeadership);
            }
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            String lostEntry = group.acknowledgedEntries.removeLast();
            group.members.forEach(TestMember::stop);
            TestMember returningMember = group.members.getLast();
            Path newestDisk = Files.move(returningMember.directory, directory.resolve("newest"));
            for (TestMember member : group.members) {
                member.stopAndReplaceDisk(oldDisks.removeFirst());
                member.start();
            }
            acceptLoss(group);

            group.members.forEach(TestMember::stop);
            returningMember.stopAndReplaceDisk(newestDisk);
            TestGroup.startMembers(group.members);

            waitUntil("the returning member stops", () -> {
                assertThat(group.members).noneMatch(member -> member.stateMachine.entries.contains(lostEntry));
                return returningMember.fatalError != null;
            });
            returningMember.stop();
            returningMember.start();
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(returningMember.stateMachine.entries)
                    .contains(ListStateMachine.GENERATION_ENTRY)
                    .doesNotContain(lostEntry);
        }
    }

    @Test
    void electsAfterRestartWithMemberThatMissedTheAcceptedLoss() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            restartWithMemberThatMissedTheAcceptedLoss(group, 1);

            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void electsIfTheOthersRestartBeforeTheirImagesHoldTheAcceptedLoss() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            List<TestMember> otherMembers = stopMemberThatKnowsOfTheLoss(group, 1);
            otherMembers.forEach(member -> member.stateMachine.writesBadImages = true);
            waitUntil(
                    "the generation rises",
                    () -> group.waitForLeader().proposeEntry(ListStateMachine.GENERATION_ENTRY) == null);
            group.waitForLeader().fenceLostEntries();
            otherMembers.forEach(member -> member.stateMachine.logState = LogState.INTACT);
            var intactProbeCount = new AtomicInteger();
            otherMembers.forEach(member -> member.onResponse = (peer, request) -> {
                if (peer.isRunning()
                        && request instanceof ProbeRequest probe
                        && probe.getLogState() == LogState.INTACT) {
                    intactProbeCount.incrementAndGet();
                }
            });
            waitUntil("both members know that the log is intact", () -> intactProbeCount.get() >= 2);
            otherMembers.forEach(TestMember::stop);

            TestGroup.startMembers(group.members);

            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** The marked log needs a later generation, so the others' generation is among its lost entries. */
    @Test
    void ignoresMemberWhoseLossIsNotTheAcceptedOne() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            restartWithMemberThatMissedTheAcceptedLoss(group, 2);

            group.assertNoElection();
        }
    }

    private static void restartWithMemberThatMissedTheAcceptedLoss(TestGroup group, int generationAfterLoss)
            throws IOException {
        List<TestMember> otherMembers = stopMemberThatKnowsOfTheLoss(group, generationAfterLoss);
        otherMembers.forEach(member -> member.stateMachine.logState = LogState.INTACT);
        acceptLoss(group);
        waitUntil(
                "the other members forget the loss",
                () -> otherMembers.stream()
                        .noneMatch(member -> Files.exists(member.directory.resolve("raft/lost-entries"))));
        waitUntil(
                "their images hold the generation",
                () -> otherMembers.stream()
                        .allMatch(member -> member.findImage().isPresent()));
        otherMembers.forEach(TestMember::stop);
        TestGroup.startMembers(group.members);
    }

    /** Returns the other members. */
    private static List<TestMember> stopMemberThatKnowsOfTheLoss(TestGroup group, int generationAfterLoss) {
        group.commitEntries(3);
        group.assertAcknowledgedEntriesEverywhere();
        TestMember absentMember = group.getOtherMembers(group.waitForLeader()).getFirst();
        group.members.forEach(member -> member.stateMachine.generationAfterLoss = generationAfterLoss);
        group.members.forEach(member -> member.stateMachine.logState = LogState.LOST_ENTRIES);
        waitUntil(
                "all members know of the loss",
                () -> group.members.stream()
                        .allMatch(member -> Files.exists(member.directory.resolve("raft/lost-entries"))));
        absentMember.stop();
        return group.getOtherMembers(absentMember);
    }

    private static void acceptLoss(TestGroup group) {
        waitUntil(
                "the generation rises",
                () -> group.waitForLeader().proposeEntry(ListStateMachine.GENERATION_ENTRY) == null);
        group.waitForLeader().fenceLostEntries();
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
        group.members.stream().filter(TestMember::isRunning).forEach(TestMember::waitUntilNoImageIsDue);
    }

    @Test
    void memberThatReplayedEntriesWhichAnOverrideGaveUpIsRefilled() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember wipedMember = group.members.get(0);
            TestMember absentMember = group.members.get(2);
            group.transferLeadership(group.members.get(1));
            group.members.get(1).stop();
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            absentMember.stop();
            absentMember.isIsolated = true;
            wipedMember.stopAndReplaceDisk(wipedMember.createSpareDisk(true));
            TestGroup.startMembers(group.members);
            waitUntil(
                    "the member has replayed its log",
                    () -> absentMember.stateMachine.entries.containsAll(group.acknowledgedEntries));
            group.acknowledgedEntries.subList(3, 6).clear();

            group.members.subList(0, 2).forEach(TestMember::overrideVoteGate);
            group.commitEntries(6);
            absentMember.isIsolated = false;

            waitUntil("the diverged member stops", () -> absentMember.fatalError != null);
            absentMember.stop();
            absentMember.start();
            group.assertAcknowledgedEntriesEverywhere();
        }
    }
}
