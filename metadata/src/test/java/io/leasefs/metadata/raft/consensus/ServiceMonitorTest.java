package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Contacts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ServiceMonitorTest {
    @TempDir
    Path directory;

    @Test
    void leaderWhoseLoopStallsHandsOver() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            TestMember leader = group.waitForLeader();
            var release = new CompletableFuture<Boolean>();
            leader.getLoop().execute(release::join);
            try {
                waitUntil(
                        "another member leads",
                        () -> group.getOtherMembers(leader).stream().anyMatch(TestMember::isLeader));
            } finally {
                release.complete(true);
            }
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void leaderWithoutChunkServersHandsOverToTheMemberThatReachesThem() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            TestMember successor = group.getOtherMembers(group.waitForLeader()).getLast();

            successor.stateMachine.contacts = createContacts(3, 0);

            waitUntil("that member leads", successor::isLeader);
        }
    }

    @ParameterizedTest
    @CsvSource({
        // Chunk servers and requests per check of the leader, the same of the follower, and the expected result.
        "9, 1, 9, 1, false",
        "9, 0, 9, 0, false",
        "5, 1, 9, 1, false",
        "0, 1, 2, 1, false",
        "4, 1, 9, 0, true",
        "2, 1, 3, 0, true",
        "9, 0, 9, 1, true",
        "9, 0, 0, 1, false"
    })
    void prefersFollowerOnlyIfItWouldServeBetter(
            int ownServerCount, int ownRate, int peerServerCount, int peerRate, boolean isHandoverExpected) {
        var detector = new IsolationDetector();
        for (long check = 1; check < 3 * IsolationDetector.MIN_CHECK_COUNT; check++) {
            boolean isHandoverDue = detector.checkContacts(
                            createContacts(ownServerCount, check * ownRate),
                            createContacts(peerServerCount, check * peerRate))
                    .isPresent();
            if (check != IsolationDetector.MIN_CHECK_COUNT) {
                assertThat(isHandoverDue).isEqualTo(isHandoverExpected && check > IsolationDetector.MIN_CHECK_COUNT);
            }
        }
    }

    @Test
    void reportsOnlyAFollowerThatStaysBehind() {
        var detector = new LagDetector();
        for (long index = 10; index < 100; index++) {
            assertThat(detector.checkLag("a:1", index, index - 5)).isEmpty();
        }
        assertThat(detector.checkLag("a:1", 100, 99)).isEmpty();
        for (int check = 1; check < LagDetector.MAX_LAGGING_CHECK_COUNT; check++) {
            assertThat(detector.checkLag("a:1", 100, 99)).isEmpty();
        }

        assertThat(detector.checkLag("a:1", 100, 99).orElseThrow().getCause()).contains("a:1", "log index 100");
        assertThat(detector.checkLag("a:1", 100, 100)).isEmpty();
    }

    private static Contacts createContacts(int chunkServerCount, long clientRequestCount) {
        return Contacts.newBuilder()
                .setChunkServerCount(chunkServerCount)
                .setClientRequestCount(clientRequestCount)
                .build();
    }
}
