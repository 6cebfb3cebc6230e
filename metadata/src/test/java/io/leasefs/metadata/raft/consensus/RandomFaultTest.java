package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults one member at a time while entries stream in and images are written. The seed fixes only the faults. */
class RandomFaultTest {
    private static final int FAULT_COUNT = Integer.getInteger("leasefs.raft.fault.count", 8);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void membersAgreeOnEveryAcknowledgedEntryThroughRestartsWipesAndPartitions(int memberCount) throws IOException {
        var random = new Random(memberCount);
        try (var group = new TestGroup(directory, memberCount, TestGroup.FREQUENT_IMAGES)) {
            for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
                group.commitEntries(1 + random.nextInt(20));
                group.assertAcknowledgedEntriesEverywhere();
                TestMember leader = group.waitForLeader();
                TestMember target = random.nextBoolean() ? leader : group.members.get(random.nextInt(memberCount));
                for (int entryIndex = 0; entryIndex < 20; entryIndex++) {
                    leader.submitEntry(leader.stateMachine.leaderTerm, group.createEntry());
                }
                target.isIsolated = true;
                if (random.nextBoolean()) {
                    target.stop();
                }
                group.commitEntries(1 + random.nextInt(40));
                target.isIsolated = false;
                if (!target.isRunning()) {
                    if (random.nextBoolean()) {
                        DurableFiles.deletePath(target.directory);
                    }
                    target.start();
                }
            }

            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            for (TestMember member : group.members) {
                assertThat(member.stateMachine.entries).isEqualTo(group.members.getFirst().stateMachine.entries);
                assertThat(member.directory.resolve("damaged")).doesNotExist();
            }
        }
    }
}
