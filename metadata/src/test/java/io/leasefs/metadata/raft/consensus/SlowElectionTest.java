package io.leasefs.metadata.raft.consensus;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ballot takes longer than the election timeout. */
final class SlowElectionTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"3, 2, 200", "3, 1, 800", "5, 4, 200"})
    void electsLeaderWithSlowDisks(int memberCount, int slowCount, long delayMillis) throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            group.getOtherMembers(leader)
                    .subList(0, slowCount)
                    .forEach(member -> member.termWriteDelayMillis = delayMillis);

            leader.stop();

            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void electsLeaderOverSlowLink() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            group.getOtherMembers(leader).forEach(member -> member.responseDelayMillis = 310);

            leader.stop();

            group.waitForLeader();
        }
    }
}
