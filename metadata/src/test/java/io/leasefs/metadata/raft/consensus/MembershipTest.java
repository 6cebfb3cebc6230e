package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.google.protobuf.Message;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    @TempDir
    Path directory;

    @AutoClose
    private TestGroup group;

    private List<TestMember> firstMembers;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory, 3, TestGroup.FREQUENT_IMAGES);
        firstMembers = List.copyOf(group.members);
        group.commitEntries(3);
        group.assertAcknowledgedEntriesEverywhere();
    }

    @Test
    void transfersLeadershipToEachMemberAndRefusesOthers() throws IOException {
        for (TestMember successor : firstMembers) {
            group.transferLeadership(successor);
            group.commitEntries(2);
        }
        TestMember stoppedMember = group.getOtherMembers(group.waitForLeader()).getFirst();
        stoppedMember.stop();
        group.assertAcknowledgedEntriesEverywhere();

        assertThat(group.waitForLeader().transferLeadership(stoppedMember)).contains("does not answer");
        assertThat(group.waitForLeader().transferLeadership(group.addMember())).contains("is not one of the members");
    }

    @Test
    void leaderKnowsWhetherAllMembersAreUpgradedAndAddsNoOlderOne() throws IOException {
        TestMember leader = group.waitForLeader();
        assertThat(leader.areAllMembersUpgraded()).isTrue();
        TestMember follower = group.getOtherMembers(leader).getFirst();
        follower.logFormatVersion = LogFormat.VERSION_7;
        waitUntil("the leader sees the old release", () -> !leader.areAllMembersUpgraded());
        follower.logFormatVersion = LogFormat.CURRENT_VERSION;
        waitUntil("the leader sees the upgrade", leader::areAllMembersUpgraded);

        List<TestMember> addedMembers = List.of(group.addMember(), group.addMember());
        addedMembers.getLast().logFormatVersion = LogFormat.VERSION_7;
        waitUntil(
                "the change is refused",
                () -> group.waitForLeader().setMembers(group.members).contains("runs an older release"));
    }

    @Test
    void memberOfReleaseBefore030IsNamedAndDoesNotCount() {
        TestMember leader = group.waitForLeader();
        TestMember oldMember = group.getOtherMembers(leader).getFirst();
        oldMember.logFormatVersion = LogFormat.VERSION_4;

        assertThat(leader.transferLeadership(oldMember)).contains(oldMember.address + " runs a release before 0.3.0");

        group.getOtherMembers(leader).getLast().stop();
        assertThat(leader.proposeEntry("minority")).isNotNull();
        waitUntil("it steps down", () -> !leader.isLeader());
        group.assertNoElection();
    }

    /** Without the removal, {@code RolledBackMemberTest} shows that these restarts leave no leader. */
    @ParameterizedTest
    @CsvSource({"3, current", "3, old", "3, empty", "5, current", "5, old", "5, empty"})
    void allMembersRestartAfterRemovalOfStoppedMember(int memberCount, String diskState) throws IOException {
        while (group.members.size() < memberCount) {
            group.addMember();
        }
        TestMember replacedMember = firstMembers.getFirst();
        Path spareDisk = replacedMember.createSpareDisk(diskState.equals("empty"));
        setMembers(group.members);
        group.assertAcknowledgedEntriesEverywhere();
        TestMember stoppedMember = group.members.getLast();
        stoppedMember.stop();
        List<TestMember> remainingMembers = group.getOtherMembers(stoppedMember);
        setMembers(remainingMembers);
        group.commitEntries(3);

        remainingMembers.forEach(TestMember::stop);
        if (!diskState.equals("current")) {
            replacedMember.stopAndReplaceDisk(spareDisk);
        }
        TestGroup.startMembers(remainingMembers);
        group.commitEntries(3);
        group.assertAcknowledgedEntriesEverywhere();

        stoppedMember.start();
        setMembers(group.members);
        group.assertAcknowledgedEntriesEverywhere();
        replacedMember.stop();
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
    }

    /** The two would be a majority of the group that both of their directories name. */
    @Test
    void removedMemberAndOldDiskElectNoLeader() throws IOException {
        TestMember rolledBackMember = firstMembers.get(0);
        TestMember currentMember = firstMembers.get(1);
        TestMember removedMember = firstMembers.get(2);
        Path oldDisk = rolledBackMember.createSpareDisk(false);
        removedMember.isIsolated = true;
        setMembers(List.of(rolledBackMember, currentMember));
        group.commitEntries(3);
        waitUntil("the removed member does not lead", () -> !removedMember.isLeader());

        currentMember.stop();
        rolledBackMember.stopAndReplaceDisk(oldDisk);
        rolledBackMember.start();
        removedMember.isIsolated = false;
        group.assertNoElection();

        currentMember.start();
        setMembers(firstMembers);
        group.assertAcknowledgedEntriesEverywhere();
    }

    @Test
    void replacesEveryMemberThroughImages() throws IOException {
        group.commitEntriesUntil(
                "the logs are purged", () -> firstMembers.stream().allMatch(TestMember::hasPurgedLog));
        for (int index = 0; index < firstMembers.size(); index++) {
            TestMember addedMember = group.addMember();
            waitUntil(
                    "it knows the members",
                    () -> addedMember.findAlert("not_a_member").isPresent());
            setMembers(group.members.subList(index + 1, index + 4));
            firstMembers.get(index).stop();
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
        }
        assertThat(group.waitForLeader().setMembers(group.members)).contains("1 to 5 members");
        assertThat(group.waitForLeader().setMembers(group.members.subList(2, 5)))
                .contains("does not answer");
    }

    @Test
    void addedMembersHaveNoVoteUntilTheyAreFilled() throws IOException {
        List<TestMember> addedMembers = addLearnersAndRestartLast();
        setMembers(group.members.subList(2, 5));
        group.commitEntries(1);
        waitUntil(
                "both know that they are members",
                () -> addedMembers.stream()
                        .allMatch(member -> member.stateMachine.entries.contains(group.acknowledgedEntries.getLast())));
        firstMembers.forEach(TestMember::stop);
        group.commitEntries(3);
        group.assertAcknowledgedEntriesEverywhere();
    }

    @Test
    void memberThatStartedAsLearnerRepeatsItsCandidacy() throws IOException {
        TestMember formerLearner = addLearnersAndRestartLast().getLast();
        setMembers(group.members);
        group.assertAcknowledgedEntriesEverywhere();
        group.members.forEach(member -> member.dropsRequest = (_, _) -> true);
        waitUntil("the leader steps down", () -> group.members.stream().noneMatch(TestMember::isLeader));

        formerLearner.dropsRequest = (_, _) -> false;

        assertThat(group.waitForLeader()).isSameAs(formerLearner);
    }

    private List<TestMember> addLearnersAndRestartLast() throws IOException {
        group.commitEntriesUntil(
                "the logs are purged", () -> firstMembers.stream().allMatch(TestMember::hasPurgedLog));
        List<TestMember> addedMembers = List.of(group.addMember(), group.addMember());
        addedMembers.getFirst().dropsRequest = (_, request) -> request instanceof GetFileRequest;
        waitUntil(
                "one download is incomplete",
                () -> group.waitForLeader().setMembers(group.members).contains("is still being filled"));
        group.commitEntries(1);
        waitUntil(
                "the other server is filled",
                () -> addedMembers.getLast().stateMachine.entries.contains(group.acknowledgedEntries.getLast()));
        assertThat(group.waitForLeader().getMembership().getAddressesList()).hasSize(3);
        addedMembers.getLast().stop();
        addedMembers.getLast().start();

        addedMembers.getFirst().dropsRequest = (_, _) -> false;
        return addedMembers;
    }

    @Test
    void refusesMemberOfAnotherGroup() throws IOException {
        TestMember foreignMember = group.addMember();
        foreignMember.stop();
        foreignMember.configuredAddresses = List.of(foreignMember.address);
        foreignMember.start();
        waitUntil("it leads its own group", foreignMember::isLeader);

        assertThat(firstMembers.getFirst().setMembers(group.members.subList(1, 4)))
                .contains("belongs to the group [" + foreignMember.address);
    }

    /** The first three members would be a whole group to the returning member, and none of them has the entries. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void memberThatForgotTheGrowthCannotUndoAcknowledgedEntries(boolean isDiskEmpty) throws IOException {
        TestMember rolledBackMember = firstMembers.getFirst();
        List<TestMember> laggingMembers = firstMembers.subList(1, 3);
        Path oldDisk = rolledBackMember.createSpareDisk(isDiskEmpty);
        List<TestMember> addedMembers = List.of(group.addMember(), group.addMember());
        setMembers(group.members);
        group.assertAcknowledgedEntriesEverywhere();
        laggingMembers.forEach(member -> member.isIsolated = true);
        group.commitEntries(3);
        addedMembers.forEach(TestMember::stop);
        rolledBackMember.stopAndReplaceDisk(oldDisk);
        waitUntil(
                "the isolated members step down", () -> laggingMembers.stream().noneMatch(TestMember::isLeader));
        laggingMembers.forEach(member -> member.isIsolated = false);
        rolledBackMember.start();

        group.assertNoElection();
        assertThat(rolledBackMember.findAlert("vote_gate_closed").orElseThrow().getCause())
                .contains(addedMembers.getFirst().address, addedMembers.getLast().address);
        TestGroup.startMembers(addedMembers);
        group.assertAcknowledgedEntriesEverywhere();
    }

    /** The entry with both member lists is either on the leader alone, or committed without its successor. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsEntriesAcrossRestartOfAllMembersDuringChange(boolean isJointEntryCommitted) throws IOException {
        List<TestMember> addedMembers = List.of(group.addMember(), group.addMember());
        group.members.forEach(
                member -> member.dropsRequest = (_, request) -> hasGrownMembership(request, !isJointEntryCommitted));
        waitUntil("a member has logged the change", () -> {
            group.waitForLeader().startSettingMembers(group.members);
            return firstMembers.stream()
                    .map(TestMember::getMembership)
                    .anyMatch(membership -> membership.getAddressesCount() == 5
                            && membership.getOldAddressesList().isEmpty() == isJointEntryCommitted);
        });
        group.members.forEach(TestMember::stop);
        group.members.forEach(member -> member.dropsRequest = (_, _) -> false);
        DurableFiles.deletePath(addedMembers.getFirst().directory);
        TestGroup.startMembers(group.members);

        group.commitEntries(3);
        setMembers(group.members);
        group.assertAcknowledgedEntriesEverywhere();
        firstMembers.subList(0, 2).forEach(TestMember::stop);
        group.commitEntries(3);
        group.assertAcknowledgedEntriesEverywhere();
    }

    /** The old members lack the change, so they elect a leader while the new members still confirm the old one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void newMembersAloneConfirmNoReadDuringChange(int newMemberCount) throws IOException {
        while (group.members.size() < newMemberCount) {
            group.addMember();
        }
        if (newMemberCount == 1) {
            restartMembersConfiguredAlone();
        }
        TestMember oldLeader = logUncommittedChange(leader -> newMemberCount == 1 ? List.of(leader) : group.members);
        oldLeader.dropsRequest = (peer, _) -> firstMembers.contains(peer);

        assertThat(oldLeader.readEntries().join()).isEmpty();
    }

    @Test
    void leadsAgainAfterRestartWithUncommittedChangeToOneMember() throws IOException {
        restartMembersConfiguredAlone();
        TestMember oldLeader = logUncommittedChange(List::of);
        oldLeader.configuredAddresses = group.getAddresses();
        for (int index = 0; index < 20; index++) {
            oldLeader.submitEntry(oldLeader.stateMachine.leaderTerm, "uncommitted");
        }
        waitUntil("it steps down", () -> !oldLeader.isLeader());
        oldLeader.stop();
        group.members.forEach(member -> member.dropsRequest = (_, _) -> false);
        group.commitEntries(1);
        oldLeader.start();

        group.assertAcknowledgedEntriesEverywhere();
        group.transferLeadership(oldLeader);
        group.commitEntries(1);
        assertThat(oldLeader.stateMachine.entries).doesNotContain("uncommitted");
    }

    /** A restored group starts in the same way. JRaft elects a sole member without a request that the gate could drop. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refilledMemberDoesNotLeadOnImageInWhichItIsSoleMember(boolean isRestarted) throws IOException {
        TestMember firstMember = firstMembers.getFirst();
        for (TestMember member : firstMembers) {
            member.stop();
            DurableFiles.deletePath(member.directory);
        }
        group.acknowledgedEntries.clear();
        firstMember.configuredAddresses = List.of(firstMember.address);
        TestGroup.startMembers(firstMembers);
        group.commitEntriesUntil("the log is purged", firstMember::hasPurgedLog);
        setMembers(firstMembers);
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
        firstMember.stop();
        DurableFiles.deletePath(firstMember.directory);
        firstMember.configuredAddresses = group.getAddresses();
        firstMembers.forEach(member -> member.dropsRequest = (peer, request) -> peer.equals(firstMember)
                && request instanceof AppendEntriesRequest append
                && append.getEntriesCount() > 0);
        firstMember.start();
        waitUntil("it has the image", () -> !firstMember.stateMachine.entries.isEmpty());

        group.getOtherMembers(firstMember).forEach(TestMember::stop);
        if (isRestarted) {
            firstMember.stop();
            firstMember.start();
        }

        group.assertNoElection();
        firstMembers.forEach(member -> member.dropsRequest = (_, _) -> false);
        TestGroup.startMembers(group.getOtherMembers(firstMember));
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
    }

    /** Returns a leader that has logged both member lists, and since then reaches no other old member. */
    private TestMember logUncommittedChange(Function<TestMember, List<TestMember>> selectMembers) {
        var changingLeader = new CompletableFuture<TestMember>();
        for (TestMember member : firstMembers) {
            member.dropsRequest = (peer, request) -> {
                if (request instanceof AppendEntriesRequest append
                        && append.getEntriesList().stream().anyMatch(entry -> entry.getOldPeersCount() > 0)) {
                    changingLeader.complete(member);
                }
                return member.equals(changingLeader.getNow(null)) && firstMembers.contains(peer);
            };
        }
        waitUntil("a leader has logged the change", () -> {
            TestMember leader = group.waitForLeader();
            CompletableFuture.anyOf(leader.startSettingMembers(selectMembers.apply(leader)), changingLeader)
                    .join();
            return changingLeader.isDone();
        });
        return changingLeader.join();
    }

    private static boolean hasGrownMembership(Message request, boolean isJoint) {
        return request instanceof AppendEntriesRequest append
                && append.getEntriesList().stream()
                        .anyMatch(entry -> entry.getPeersCount() == 5 && (entry.getOldPeersCount() > 0) == isJoint);
    }

    private void setMembers(List<TestMember> members) {
        waitUntil(
                "the membership commits",
                () -> group.waitForLeader().setMembers(members).isEmpty());
    }

    private void restartMembersConfiguredAlone() throws IOException {
        for (TestMember member : firstMembers) {
            member.stop();
            member.configuredAddresses = List.of(member.address);
        }
        TestGroup.startMembers(firstMembers);
        group.assertAcknowledgedEntriesEverywhere();
    }

    @Test
    void shrinksToOneMemberOnlyIfThatMemberCanRestart() throws IOException {
        for (TestMember member : firstMembers) {
            waitUntil(
                    "the change is refused",
                    () -> group.waitForLeader()
                            .setMembers(List.of(member))
                            .contains("metadata.addresses=" + member.address));
        }
        assertThat(group.waitForLeader().getMembership().getAddressesList()).hasSize(3);

        TestMember member = firstMembers.getFirst();
        member.stop();
        member.configuredAddresses = List.of(member.address);
        member.start();
        group.transferLeadership(member);
        setMembers(List.of(member));
        group.members.forEach(TestMember::stop);
        member.start();

        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
    }
}
