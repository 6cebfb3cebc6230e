package io.leasefs.metadata.raft;

import static io.leasefs.metadata.raft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.Alert;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForgetfulMemberTest {
    @TempDir
    Path directory;

    /** A bare majority commits, all of it stops, and one of its members returns without those entries. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void memberWithEmptyOrOldDiskCannotUndoAcknowledgedEntries(int memberCount, boolean isDiskEmpty)
            throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            TestMember forgetfulMember = group.members.getFirst();
            List<TestMember> currentMembers = group.members.subList(1, memberCount / 2 + 1);
            List<TestMember> laggingMembers = group.members.subList(memberCount / 2 + 1, memberCount);
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            Path oldDisk = Files.createDirectory(directory.resolve("old-disk"));
            if (!isDiskEmpty) {
                FileUtils.copyDirectory(forgetfulMember.directory.toFile(), oldDisk.toFile());
            }
            laggingMembers.forEach(member -> member.isIsolated = true);
            group.commitEntries(3);

            currentMembers.forEach(TestMember::stop);
            forgetfulMember.stop();
            DurableFiles.deletePath(forgetfulMember.directory);
            Files.move(oldDisk, forgetfulMember.directory);
            waitUntil(
                    "the isolated members step down",
                    () -> laggingMembers.stream().noneMatch(TestMember::isLeader));
            laggingMembers.forEach(member -> member.isIsolated = false);
            forgetfulMember.start();

            group.assertNoElection();
            assertThat(forgetfulMember.readEntries().join()).isEmpty();
            Alert alert = forgetfulMember.findAlert("vote_gate_closed").orElseThrow();
            assertThat(alert.getCause()).contains(currentMembers.getFirst().address);
            assertThat(alert.getRemedy()).contains("leasefs admin override-vote-gate " + forgetfulMember.address);
            TestGroup.startMembers(currentMembers);
            group.assertAcknowledgedEntriesEverywhere();
        }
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

    @Test
    void fourMembersOfFiveRestartWithoutTheFifth() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);

            TestGroup.startMembers(group.members.subList(0, 4));

            group.assertAcknowledgedEntriesEverywhere();
        }
    }
}
