package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.leasefs.metadata.raft.LogLimits;
import io.leasefs.protocol.transport.PortRange;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A group of {@link TestMember}s in this JVM, and the entries that it has acknowledged. */
public final class TestGroup implements AutoCloseable {
    static final LogLimits NO_IMAGES = LogLimits.fromImageThreshold(1 << 30);
    static final LogLimits FREQUENT_IMAGES = LogLimits.fromImageThreshold(16 << 10);
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
    private static final int ELECTION_ATTEMPT_COUNT = 10;

    private static final int ROUNDS_PER_ATTEMPT = 3;

    /** Differs between groups, so that the handshake refuses a member of another test. */
    final String clusterId = UUID.randomUUID().toString();

    final LogLimits limits;
    final List<TestMember> members = new CopyOnWriteArrayList<>();
    final List<String> acknowledgedEntries = new ArrayList<>();
    private final Path directory;
    private final List<PortRange> reservedPorts = new ArrayList<>();
    private int nextEntryNumber;

    TestGroup(Path directory, int memberCount, LogLimits limits) throws IOException {
        this.limits = limits;
        this.directory = directory;
        createMembers(memberCount);
        members.forEach(member -> member.configuredAddresses = getAddresses());
        startMembers(members);
    }

    /** Starts a blank server that is configured with the latest servers, and is not a member yet. */
    TestMember addMember() throws IOException {
        createMembers(members.size() + 1);
        members.getLast().configuredAddresses = getAddresses().subList(members.size() - 3, members.size());
        members.getLast().start();
        return members.getLast();
    }

    /** Returns once {@code successor} leads. */
    void transferLeadership(TestMember successor) {
        waitUntil("the successor leads", () -> {
            waitForLeader().transferLeadership(successor);
            return successor.isLeader();
        });
    }

    private void createMembers(int memberCount) throws IOException {
        while (members.size() < memberCount) {
            reservedPorts.add(PortRange.reservePorts(1));
            String address = reservedPorts.getLast().getBaseAddress();
            members.add(new TestMember(this, address, directory.resolve("member-" + members.size())));
        }
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("timeout until %s", description)
                    .isNegative();
            LockSupport.parkNanos(1_000_000);
        }
    }

    public static void flipBit(Path file, long offset) throws IOException {
        try (var access = new RandomAccessFile(file.toFile(), "rw")) {
            access.seek(offset);
            int value = access.read();
            access.seek(offset);
            access.write(value ^ 4);
        }
    }

    public static void flipMiddleBit(Path file) throws IOException {
        flipBit(file, Files.size(file) / 2);
    }

    static void startMembers(List<TestMember> stoppedMembers) throws IOException {
        for (TestMember member : stoppedMembers) {
            member.start();
        }
    }

    List<String> getAddresses() {
        return members.stream().map(member -> member.address).toList();
    }

    TestMember getMember(String address) {
        return members.get(getAddresses().indexOf(address));
    }

    List<TestMember> getOtherMembers(TestMember excludedMember) {
        return members.stream().filter(member -> !member.equals(excludedMember)).toList();
    }

    /** Waits for a leader that is not isolated and has not failed. */
    TestMember waitForLeader() {
        var leader = new AtomicReference<TestMember>();
        waitUntil("a member leads", () -> {
            members.stream()
                    .filter(member -> member.isLeader() && !member.isIsolated && member.fatalError == null)
                    .forEach(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }

    /** Returns a distinct entry of about 1 KiB. */
    String createEntry() {
        return nextEntryNumber++ + "x".repeat(1000);
    }

    void commitEntries(int entryCount) {
        int expectedCount = acknowledgedEntries.size() + entryCount;
        waitUntil("the entries commit", () -> {
            String entry = createEntry();
            if (waitForLeader().proposeEntry(entry) == null) {
                acknowledgedEntries.add(entry);
            }
            return acknowledgedEntries.size() == expectedCount;
        });
    }

    void commitEntriesUntil(String description, BooleanSupplier condition) {
        waitUntil(description, () -> {
            commitEntries(1);
            return condition.getAsBoolean();
        });
    }

    /** Checks that a linearizable read on each running member sees every acknowledged entry once, in order. */
    void assertAcknowledgedEntriesEverywhere() {
        for (TestMember member : members) {
            if (member.isRunning()) {
                waitUntil("a read succeeds on " + member.address, () -> {
                    Optional<List<String>> entries = member.readEntries().join();
                    entries.ifPresent(this::assertAcknowledgedEntries);
                    return entries.isPresent();
                });
                waitUntil("the refill ends", () -> !Files.exists(member.directory.resolve("raft/incomplete")));
                assertThat(member.fatalError).isNull();
            }
        }
    }

    private void assertAcknowledgedEntries(List<String> entries) {
        Set<String> acknowledged = new HashSet<>(acknowledgedEntries);
        assertThat(entries.stream().filter(acknowledged::contains).toList()).isEqualTo(acknowledgedEntries);
    }

    /** Makes each running member stand repeatedly. It counts their probe rounds, so a starved machine proves as much. */
    void assertNoElection() {
        List<TestMember> runningMembers =
                members.stream().filter(TestMember::isRunning).toList();
        for (int attempt = 0; attempt < ELECTION_ATTEMPT_COUNT; attempt++) {
            runningMembers.forEach(TestMember::startPreVote);
            Map<TestMember, Long> endRounds =
                    Maps.toMap(runningMembers, member -> member.getMaintenanceRoundCount() + ROUNDS_PER_ATTEMPT);
            waitUntil("each member finishes its probe rounds", () -> {
                assertThat(members).as("leaders").noneMatch(TestMember::isLeader);
                return runningMembers.stream()
                        .allMatch(member -> member.getMaintenanceRoundCount() >= endRounds.get(member));
            });
        }
    }

    @Override
    public void close() {
        members.forEach(TestMember::stop);
        reservedPorts.forEach(PortRange::close);
    }
}
