package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.google.protobuf.Message;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.testkit.ExpectedFailure;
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
        follower.isOldRelease = true;
        waitUntil("the leader sees the old release", () -> !leader.areAllMembersUpgraded());
        follower.isOldRelease = false;
        waitUntil("the leader sees the upgrade", leader::areAllMembersUpgraded);

        List<TestMember> addedMembers = List.of(group.addMember(), group.addMember());
        addedMembers.getLast().isOldRelease = true;
        waitUntil(
                "the change is refused",
                () -> group.waitForLeader().setMembers(group.members).contains("runs an older release"));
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
        assertThat(group.waitForLeader().setMembers(group.members.subList(2, 6)))
                .contains("1, 3 or 5 members");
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
        TestMember oldLeader = logUncommittedChange(leader -> newMemberCount == 1 ? List.of(leader) : group.members);
        oldLeader.dropsRequest = (peer, _) -> firstMembers.contains(peer);

        assertThat(oldLeader.readEntries().join()).isEmpty();
    }

    @Test
    void leadsAgainAfterRestartWithUncommittedChangeToOneMember() throws IOException {
        TestMember oldLeader = logUncommittedChange(List::of);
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

    @Test
    @ExpectedFailure("the directory of a shrunk group cannot be told from an old copy of a group that has grown")
    void soleMemberRestartsWithItsOldConfiguration() {
        TestMember member = group.waitForLeader();
        setMembers(List.of(member));
        group.members.forEach(TestMember::stop);

        assertThatCode(member::start).doesNotThrowAnyException();
    }
}
