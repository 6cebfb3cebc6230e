package io.leasefs.testkit.servers;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.log.EditLog;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.log.Responses;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.ReadBackup;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.SimulatedLogGroup.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One member of a {@link SimulatedLogGroup}: its stored log and image, and the {@link EditLog} of its process. */
public final class SimulatedLogMember {
    private static final long BARRIER_TIMEOUT_NANOS = 2_000_000_000;
    private static final long DEFAULT_STEP_DOWN_NANOS = 1_000_000_000;
    private static final long MAX_IMAGE_DELAY_NANOS = 2_000_000_000;

    private record Image(long index, ByteString bytes) {}

    private record PendingAppend(Entry entry, Consumer<Failure> onFailure) {}

    /** What a member's disk holds. */
    public static final class StoredState {
        /** The state of a freshly formatted member. */
        public static final StoredState EMPTY = new StoredState(0, null);

        private final long lastIndex;
        private final @Nullable Image image;

        private StoredState(long lastIndex, @Nullable Image image) {
            this.lastIndex = lastIndex;
            this.image = image;
        }
    }

    private final SimulatedLogGroup group;
    private final Scheduler scheduler;
    private final SimulatedHost host;
    private long storedIndex;
    private @Nullable Image storedImage;
    private @Nullable ProcessLog log;
    private boolean isIsolated;
    private boolean isApplyStalled;
    private boolean isFull;
    private boolean isOutOfSpace;
    private long stepDownNanos = DEFAULT_STEP_DOWN_NANOS;

    SimulatedLogMember(SimulatedLogGroup group, Scheduler scheduler, SimulatedHost host) {
        this.group = group;
        this.scheduler = scheduler;
        this.host = host;
    }

    public SimulatedHost getHost() {
        return host;
    }

    /** Creates the state machine of a new process. The stored image and entries reach it later, on {@code loop}. */
    public <S extends LogStateMachine> S attachStateMachine(
            SimulatedProcess process, EventLoop loop, Function<EditLog, S> stateMachineFactory) {
        var newLog = new ProcessLog(process, loop);
        S stateMachine = stateMachineFactory.apply(newLog);
        newLog.stateMachine = stateMachine;
        log = newLog;
        process.addTerminationListener(() -> log = null);
        return stateMachine;
    }

    /**
     * Cuts this member off from the other members only. If it leads, it keeps believing so for {@code
     * stepDownDelay}, while clients and chunk servers still reach it.
     */
    public void isolateFromMembers(Duration stepDownDelay) {
        scheduler.writeTrace("FAULT isolate the log of %s; it steps down after %s", host, stepDownDelay);
        isIsolated = true;
        stepDownNanos = stepDownDelay.toNanos();
    }

    public void reconnectToMembers() {
        scheduler.writeTrace("HEAL log of %s", host);
        isIsolated = false;
        stepDownNanos = DEFAULT_STEP_DOWN_NANOS;
    }

    /** While {@code isStalled}, this member stores entries and votes, but applies nothing. */
    public void setApplyStalled(boolean isStalled) {
        scheduler.writeTrace("FAULT log of %s: isApplyStalled = %s", host, isStalled);
        isApplyStalled = isStalled;
    }

    /** While {@code isFull}, this member's proposals fail with {@code NO_SPACE}. */
    public void setFull(boolean isFull) {
        scheduler.writeTrace("FAULT log of %s: isFull = %s", host, isFull);
        this.isFull = isFull;
    }

    /** Sets the result of {@link EditLog#isOutOfSpace}. */
    public void setOutOfSpace(boolean isOutOfSpace) {
        this.isOutOfSpace = isOutOfSpace;
    }

    public StoredState getStoredState() {
        return new StoredState(storedIndex, storedImage);
    }

    /** Wipes or rolls back the disk of a member that is down. */
    public void restoreStoredState(StoredState state) {
        checkState(log == null, "the process on %s is alive", host);
        scheduler.writeTrace("FAULT log of %s goes back to index %d", host, state.lastIndex);
        storedIndex = state.lastIndex;
        storedImage = state.image;
    }

    void restoreImage(long index, ByteString image) {
        restoreStoredState(new StoredState(index, new Image(index, image)));
    }

    public long getStoredIndex() {
        return storedIndex;
    }

    public long getAppliedIndex() {
        return log == null ? 0 : log.appliedIndex;
    }

    /** Returns the term in which this member believes that it leads, or 0. */
    public long getLeaderTerm() {
        return log == null ? 0 : log.leaderTerm;
    }

    boolean isIsolated() {
        return isIsolated;
    }

    boolean isParticipating() {
        return log != null && log.isVoteGateOpen && host.isRunning();
    }

    void becomeLeader(long term) {
        ProcessLog leaderLog = requireNonNull(log);
        leaderLog.leaderTerm = term;
        leaderLog.unconfirmedNanos = 0;
    }

    void stepDown() {
        if (log != null) {
            log.stepDown();
        }
    }

    /** Stores what {@code leader} has committed, by way of its image if it has purged the next entry. */
    void receiveEntries(SimulatedLogMember leader) {
        if (log == null) {
            return;
        }
        if (!leader.equals(this)) {
            log.stepDown();
            if (leader.storedImage != null && leader.storedImage.index > storedIndex) {
                storedImage = leader.storedImage;
            }
        }
        storedIndex = group.getCommitIndex();
        log.knownCommitIndex = storedIndex;
        log.knownTerm = group.getTerm();
        log.leaderAddress = leader.host.getAddress();
        log.leaderSilenceNanos = 0;
        log.scheduleApply();
    }

    void runTick() {
        if (log != null && host.isRunning()) {
            log.runTick();
        }
    }

    public void writeImageIfCurrent() {
        if (log != null && log.appliedIndex == group.getCommitIndex()) {
            writeImage(log.appliedIndex, log.getStateMachine().freezeImage());
        }
    }

    private void writeImage(long index, LogStateMachine.FrozenImage frozenImage) {
        var output = ByteString.newOutput();
        try {
            frozenImage.writeImage(output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        var image = new Image(index, output.toByteString());
        group.checkImage(this, index, image.bytes);
        if (storedImage == null || storedImage.index < index) {
            storedImage = image;
        }
    }

    private final class ProcessLog implements EditLog {
        private final SimulatedProcess process;
        private final EventLoop loop;
        private final List<PendingAppend> pendingAppends = new ArrayList<>();
        private @Nullable LogStateMachine stateMachine;
        private boolean isVoteGateOpen;
        private boolean isApplyScheduled;
        private boolean isLeaderStarted;
        private long knownCommitIndex;
        private long knownTerm;
        private long appliedIndex;
        private long leaderTerm;
        private long unconfirmedNanos;
        private long leaderSilenceNanos;
        private String leaderAddress = "";

        ProcessLog(SimulatedProcess process, EventLoop loop) {
            this.process = process;
            this.loop = loop;
        }

        @Override
        public int getCommonFormatVersion() {
            return group.getCommonFormatVersion();
        }

        @Override
        public void appendEntry(long term, ByteString data, Consumer<Failure> onFailure) {
            if (term != leaderTerm || !process.isAlive()) {
                reportFailure(onFailure, ErrorCode.NOT_LEADER);
            } else if (isFull) {
                reportFailure(onFailure, ErrorCode.NO_SPACE);
            } else if (group.drawProposalLoss()) {
                reportFailure(onFailure, ErrorCode.UNAVAILABLE);
            } else {
                var entry = new Entry(term, data);
                pendingAppends.add(new PendingAppend(entry, onFailure));
                group.proposeEntry(SimulatedLogMember.this, entry);
            }
        }

        @Override
        public boolean isOutOfSpace() {
            return isOutOfSpace;
        }

        @Override
        public void awaitReadBarrier(Consumer<Boolean> callback) {
            new Barrier(callback).scheduleAttempt(group.drawDelayNanos());
        }

        @Override
        public String getLeaderAddress() {
            return leaderAddress;
        }

        @Override
        public MetadataServerStatus getStatus() {
            var status = MetadataServerStatus.newBuilder()
                    .setAddress(host.getAddress())
                    .setLeaderAddress(leaderAddress)
                    .setTerm(knownTerm);
            group.getMembers().forEach(member -> status.addMemberAddresses(member.host.getAddress()));
            return status.build();
        }

        @Override
        public Membership getMembership() {
            return group.getAnnouncedMembership();
        }

        @Override
        public void transferLeadership(String address, Consumer<MetadataResponse> callback) {
            refuseCommand(callback);
        }

        @Override
        public void setMembers(List<String> addresses, Consumer<MetadataResponse> callback) {
            refuseCommand(callback);
        }

        /** Answers with the whole image as one part. */
        @Override
        public void startBackup(ReadBackup request, FrozenImage image, Consumer<MetadataResponse> callback) {
            ByteString.Output output = ByteString.newOutput();
            try {
                image.writeImage(output);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            loop.execute(() -> callback.accept(MetadataResponse.newBuilder()
                    .setBackupBytes(output.toByteString())
                    .build()));
        }

        @Override
        public void readBackupPart(ReadBackup request, Consumer<MetadataResponse> callback) {
            refuseCommand(callback);
        }

        private void refuseCommand(Consumer<MetadataResponse> callback) {
            loop.execute(() -> callback.accept(Responses.wrapFailure(
                    LeaseFsException.createFailure(ErrorCode.INVALID_ARGUMENT, "the command needs a real log"))));
        }

        @Override
        public void overrideVoteGate() {
            isVoteGateOpen = true;
        }

        LogStateMachine getStateMachine() {
            return requireNonNull(stateMachine);
        }

        void runTick() {
            isVoteGateOpen = isVoteGateOpen || group.canOpenVoteGate(SimulatedLogMember.this);
            if (leaderTerm != 0) {
                boolean isConfirmed = group.isConfirmedLeader(SimulatedLogMember.this);
                unconfirmedNanos = isConfirmed ? 0 : unconfirmedNanos + SimulatedLogGroup.TICK_NANOS;
                if (unconfirmedNanos > stepDownNanos) {
                    stepDown();
                }
            } else {
                leaderSilenceNanos += SimulatedLogGroup.TICK_NANOS;
                if (leaderSilenceNanos > DEFAULT_STEP_DOWN_NANOS) {
                    leaderAddress = "";
                }
            }
            scheduleApply();
        }

        /** Fails the pending appends, which may still commit, either before or after the leader stops. */
        void stepDown() {
            if (leaderTerm == 0) {
                return;
            }
            scheduler.writeTrace("STEP DOWN %s in term %d", host, leaderTerm);
            leaderTerm = 0;
            leaderAddress = "";
            if (scheduler.getRandom().nextBoolean()) {
                failPendingAppends();
            }
            if (isLeaderStarted) {
                isLeaderStarted = false;
                loop.execute(getStateMachine()::onLeaderStop);
            }
            failPendingAppends();
        }

        void scheduleApply() {
            boolean hasWork = appliedIndex < knownCommitIndex || findImageToLoad() != null;
            if (hasWork && !isApplyScheduled && !isApplyStalled) {
                isApplyScheduled = true;
                long delayNanos = leaderTerm != 0 ? 0 : group.drawDelayNanos();
                process.scheduleTask(delayNanos, () -> {
                    long commitIndex = knownCommitIndex;
                    loop.execute(() -> applyNext(commitIndex));
                });
            }
        }

        private @Nullable Image findImageToLoad() {
            return storedImage != null && storedImage.index > appliedIndex ? storedImage : null;
        }

        private void applyNext(long commitIndex) {
            try {
                Image image = findImageToLoad();
                if (image != null) {
                    loadImage(image);
                    return;
                }
                long lastIndex = Math.min(
                        commitIndex, appliedIndex + 1 + scheduler.getRandom().nextInt(4));
                while (appliedIndex < lastIndex && process.isAlive()) {
                    applyEntry(appliedIndex + 1);
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            isApplyScheduled = false;
            scheduleApply();
        }

        private void loadImage(Image image) throws IOException {
            Runnable installAction = getStateMachine().readImage(image.bytes.newInput());
            process.scheduleTask(
                    group.drawDelayNanos(),
                    () -> loop.execute(() -> {
                        scheduler.writeTrace("IMAGE at index %d is installed", image.index);
                        installAction.run();
                        appliedIndex = image.index;
                        isApplyScheduled = false;
                        scheduleApply();
                    }));
        }

        @SuppressWarnings("ReferenceEquality") // Two proposals may have equal bytes.
        private void applyEntry(long index) throws IOException {
            Entry entry = group.getEntry(index);
            appliedIndex = index;
            if (entry.data() != null) {
                pendingAppends.removeIf(append -> append.entry == entry);
                getStateMachine().applyEntry(index, entry.data());
            } else if (entry.term() == leaderTerm) {
                isLeaderStarted = true;
                loop.execute(() -> getStateMachine().onLeaderStart(entry.term()));
            }
            if (group.isImageIndex(index) && scheduler.drawChance(0.7)) {
                LogStateMachine.FrozenImage frozenImage = getStateMachine().freezeImage();
                process.scheduleTask(
                        scheduler.drawLogUniform(1_000_000, MAX_IMAGE_DELAY_NANOS),
                        () -> writeImage(index, frozenImage));
            }
        }

        private void failPendingAppends() {
            pendingAppends.forEach(append -> reportFailure(append.onFailure, ErrorCode.NOT_LEADER));
            pendingAppends.clear();
        }

        private void reportFailure(Consumer<Failure> onFailure, ErrorCode code) {
            loop.execute(() -> onFailure.accept(
                    LeaseFsException.createFailure(code, "the log of %s did not confirm the entry", host)));
        }

        /** A ReadIndex request: first a quorum confirms the leader, then the state machine catches up. */
        private final class Barrier {
            private final Consumer<Boolean> callback;
            private final long readIndex = group.getCommitIndex();
            private final long deadlineNanos = scheduler.getNanoTime() + BARRIER_TIMEOUT_NANOS;
            private final boolean isFollowerRead = leaderTerm == 0;
            private boolean isConfirmed;

            Barrier(Consumer<Boolean> callback) {
                this.callback = callback;
            }

            void scheduleAttempt(long delayNanos) {
                process.scheduleTask(delayNanos, () -> {
                    isConfirmed = isConfirmed
                            || group.isConfirmedLeader(SimulatedLogMember.this)
                            || (isFollowerRead && group.followsConfirmedLeader(SimulatedLogMember.this));
                    if (isConfirmed && appliedIndex >= readIndex) {
                        loop.execute(() -> callback.accept(true));
                    } else if (scheduler.getNanoTime() >= deadlineNanos || (!isConfirmed && leaderTerm == 0)) {
                        loop.execute(() -> callback.accept(false));
                    } else {
                        scheduleAttempt(Math.min(2 * delayNanos, SimulatedLogGroup.TICK_NANOS));
                    }
                });
            }
        }
    }
}
