package io.leasefs.testkit.servers;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of a Raft group: one committed sequence, and at most one member that can extend it. It sends no messages,
 * but makes progress only where the hosts and links of the {@link SimulatedNetwork} would let Raft do so.
 *
 * <p>An election is atomic at the commit of the new leader's first entry. It commits a prefix of the previous
 * leader's uncommitted entries and discards the rest. The previous leader learns of it later, or never.
 */
public final class SimulatedLogGroup {
    static final long TICK_NANOS = 50_000_000;

    /** An entry without {@code data} starts a term, and is not passed to the state machine. */
    record Entry(long term, @Nullable ByteString data) {}

    /** An uncommitted entry. Unless it {@code isSent} to another member, only its author can commit it. */
    private record Proposal(Entry entry, boolean isSent) {}

    private final SimulatedNetwork network;
    private final Scheduler scheduler;
    private final List<SimulatedLogMember> members = new ArrayList<>();
    private final List<Entry> committedEntries = new ArrayList<>();
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
    private final Map<Long, ByteString> imagesByIndex = new HashMap<>();
    private Consumer<ByteString> commitObserver = _ -> {};
    private Consumer<SimulatedLogMember> electionObserver = _ -> {};
    private @Nullable SimulatedLogMember leader;
    private long term;
    private long electionTimeNanos;
    private boolean isCommitScheduled;
    private boolean areCommitsStalled;
    private long maxCommitDelayNanos = 3_000_000;
    private double proposalLossProbability;
    private int imageInterval = 50;
    private int commonFormatVersion = LogFormat.CURRENT_VERSION;
    private Membership announcedMembership = Membership.getDefaultInstance();

    public SimulatedLogGroup(SimulatedNetwork network, List<SimulatedHost> hosts) {
        this.network = network;
        scheduler = network.getScheduler();
        hosts.forEach(host -> members.add(new SimulatedLogMember(this, scheduler, host)));
        scheduler.schedule(TICK_NANOS, this::runTick);
    }

    public List<SimulatedLogMember> getMembers() {
        return List.copyOf(members);
    }

    /** Returns the member that leads the latest term, unless it has stepped down or crashed. */
    public @Nullable SimulatedLogMember findLeader() {
        return leader != null && leader.getLeaderTerm() == term ? leader : null;
    }

    public long getTerm() {
        return term;
    }

    public long getCommitIndex() {
        return committedEntries.size();
    }

    /** Stops the commits while read barriers still succeed, as hung disks do. */
    public void setCommitsStalled(boolean isStalled) {
        areCommitsStalled = isStalled;
    }

    public void setMaxCommitDelay(Duration delay) {
        maxCommitDelayNanos = delay.toNanos();
    }

    /** Refuses each proposal with {@code UNAVAILABLE}, with the given {@code probability}. */
    public void setProposalLossProbability(double probability) {
        proposalLossProbability = probability;
    }

    /** Lets members write an image at each multiple of {@code entryCount}, and purge the entries before it. */
    public int getCommonFormatVersion() {
        return commonFormatVersion;
    }

    /** Makes the leaders assume that a member reads log entries only up to {@code version}, as during a rolling upgrade. */
    public void setCommonFormatVersion(int version) {
        commonFormatVersion = version;
    }

    public void setImageInterval(int entryCount) {
        imageInterval = entryCount;
    }

    /** Calls {@code observer} with each entry when it commits, before any member applies it. */
    public void observeCommits(Consumer<ByteString> observer) {
        commitObserver = commitObserver.andThen(observer);
    }

    public void observeElections(Consumer<SimulatedLogMember> observer) {
        electionObserver = electionObserver.andThen(observer);
    }

    /** Elects {@code candidate} now, and returns false if it lacks a quorum or a committed entry. */
    public boolean electMember(SimulatedLogMember candidate) {
        if (!isElectable(candidate)) {
            return false;
        }
        int survivorCount = scheduler.getRandom().nextInt(proposals.size() + 1);
        for (; survivorCount > 0 && (proposals.element().isSent || candidate.equals(leader)); survivorCount--) {
            commitEntry(proposals.remove().entry);
        }
        proposals.clear();
        candidate.stepDown();
        leader = candidate;
        term += 1 + scheduler.getRandom().nextInt(2);
        scheduler.writeTrace("ELECTION %s leads term %d", candidate.getHost(), term);
        commitEntry(new Entry(term, null));
        candidate.becomeLeader(term);
        replicateEntries(candidate);
        electionObserver.accept(candidate);
        return true;
    }

    /** Gives every member {@code image} in place of its log, at a new index and term. All must be down. */
    void restoreImage(ByteString image) {
        proposals.clear();
        leader = null;
        commitEntry(new Entry(++term, null));
        members.forEach(member -> member.restoreImage(getCommitIndex(), image));
    }

    /** Checks that all members that have applied the whole log have the same state. */
    void checkMembersAgree() {
        members.forEach(SimulatedLogMember::writeImageIfCurrent);
    }

    Entry getEntry(long index) {
        return committedEntries.get(Math.toIntExact(index - 1));
    }

    boolean isImageIndex(long index) {
        return index % imageInterval == 0;
    }

    long drawDelayNanos() {
        return scheduler.drawLogUniform(100_000, maxCommitDelayNanos);
    }

    boolean drawProposalLoss() {
        return scheduler.drawChance(proposalLossProbability);
    }

    /** An image depends only on the applied entries: not on the member, its restarts, or when it is written. */
    void checkImage(SimulatedLogMember member, long index, ByteString image) {
        ByteString expectedImage = imagesByIndex.computeIfAbsent(index, _ -> image);
        InvariantViolation.checkInvariant(
                image.equals(expectedImage),
                "P2-members-agree",
                "the image of %s at index %d differs from an earlier one at byte %d",
                member.getHost(),
                index,
                Arrays.mismatch(image.toByteArray(), expectedImage.toByteArray()));
    }

    /** Adds an entry to the log of {@code author}. It can commit only if no later term has begun. */
    void proposeEntry(SimulatedLogMember author, Entry entry) {
        if (entry.term == term) {
            proposals.add(new Proposal(entry, countContacts(author) > 1));
            scheduleCommit();
        }
    }

    /** Returns whether {@code member} is a follower whose read barrier the leader can confirm. */
    boolean followsConfirmedLeader(SimulatedLogMember member) {
        SimulatedLogMember current = findLeader();
        return current != null && !current.equals(member) && hasQuorum(current) && isInContact(current, member);
    }

    /** Returns whether a quorum would confirm now that {@code member} leads. */
    boolean isConfirmedLeader(SimulatedLogMember member) {
        return member.equals(findLeader()) && hasQuorum(member);
    }

    boolean isInContact(SimulatedLogMember first, SimulatedLogMember second) {
        return first.isParticipating() && second.isParticipating() && (first.equals(second) || isLinked(first, second));
    }

    /** Returns whether enough other members answer the vote gate of {@code member} to overlap every majority. */
    boolean canOpenVoteGate(SimulatedLogMember member) {
        long answerCount = members.stream()
                .filter(other -> !other.equals(member) && other.getHost().isRunning() && isLinked(member, other))
                .count();
        return answerCount >= Math.min(members.size() - 1, (members.size() + 1) / 2);
    }

    private boolean isLinked(SimulatedLogMember first, SimulatedLogMember second) {
        return !first.isIsolated()
                && !second.isIsolated()
                && network.isReachable(first.getHost(), second.getHost())
                && network.isReachable(second.getHost(), first.getHost());
    }

    private int countContacts(SimulatedLogMember member) {
        int contactCount = 0;
        for (SimulatedLogMember other : members) {
            contactCount += isInContact(member, other) ? 1 : 0;
        }
        return contactCount;
    }

    private boolean hasQuorum(SimulatedLogMember member) {
        return countContacts(member) > members.size() / 2;
    }

    private boolean isElectable(SimulatedLogMember member) {
        return member.getStoredIndex() == getCommitIndex() && hasQuorum(member);
    }

    private void runTick() {
        SimulatedLogMember currentLeader = findLeader();
        if (currentLeader != null && hasQuorum(currentLeader)) {
            electionTimeNanos = scheduler.getNanoTime() + scheduler.getRandom().nextLong(200_000_000, 1_500_000_000);
            replicateEntries(currentLeader);
            scheduleCommit();
        } else if (scheduler.getNanoTime() >= electionTimeNanos) {
            electMember(members.get(scheduler.getRandom().nextInt(members.size())));
        }
        members.forEach(SimulatedLogMember::runTick);
        scheduler.schedule(TICK_NANOS, this::runTick);
    }

    private void scheduleCommit() {
        if (isCommitScheduled || areCommitsStalled || proposals.isEmpty()) {
            return;
        }
        isCommitScheduled = true;
        scheduler.schedule(drawDelayNanos(), () -> {
            isCommitScheduled = false;
            SimulatedLogMember currentLeader = findLeader();
            if (currentLeader != null && hasQuorum(currentLeader) && !proposals.isEmpty()) {
                for (int count = scheduler.getRandom().nextInt(proposals.size()); count >= 0; count--) {
                    commitEntry(proposals.remove().entry);
                }
                replicateEntries(currentLeader);
                scheduleCommit();
            }
        });
    }

    private void commitEntry(Entry entry) {
        committedEntries.add(entry);
        if (entry.data != null) {
            commitObserver.accept(entry.data);
        }
    }

    private void replicateEntries(SimulatedLogMember source) {
        source.receiveEntries(source);
        for (SimulatedLogMember member : members) {
            if (!member.equals(source) && isInContact(source, member)) {
                member.receiveEntries(source);
            }
        }
    }

    /** Sets the members that clients are told. The group's real members never change. */
    public void setAnnouncedMembership(Membership membership) {
        announcedMembership = membership;
    }

    Membership getAnnouncedMembership() {
        return announcedMembership;
    }
}
