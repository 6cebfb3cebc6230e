package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.jraft.MemberNode;
import io.leasefs.metadata.raft.storage.DiskReserve;
import io.leasefs.metadata.raft.storage.StoredState;
import io.leasefs.metadata.raft.transport.RestartTracker;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running JRaft node with its storage, transport and vote gate, and the thread that does their periodic work. */
final class RaftMember implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(RaftMember.class);
    private static final String GROUP_ID = "metadata";
    private static final long MAINTENANCE_INTERVAL_MILLIS = 100;

    /** If one member is absent, a running one answers a probe within these rounds of maintenance. */
    private static final long ROUNDS_BEFORE_EARLY_REPLAY = 5;

    private static final long ROUNDS_PER_COMMIT_HINT = 10;

    /** Applies if the wall clock is behind the one of an earlier jump. */
    private static final long MIN_OVERRIDE_TERM_STEP = 100;

    private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(15);

    private final MemberContext context;
    private final StoredState state;
    private final VoteGate gate;
    private final PreVoteArbiter arbiter = new PreVoteArbiter(System.nanoTime());
    private final RestartTracker restartTracker = new RestartTracker();
    private final PeerTransport transport;
    private final ImageScheduler imageScheduler;
    private final AdmissionControl admissionControl;
    private final StateMachineBridge bridge;
    private final MemberNode node;
    private final ServiceMonitor serviceMonitor;
    private final LeadershipMonitor leadershipMonitor;
    private final CongestionMonitor congestionMonitor;
    private final SlowLinkDetector slowLinkDetector;
    private final LogManager logManager;
    private final GroupAdministrator administrator;
    private final ScheduledExecutorService maintenanceThread;
    private volatile LogPosition lastSeenPosition = LogPosition.EMPTY;
    private volatile Membership membership;

    /**
     * The last index of a log from before a restore or an accepted loss, or 0. Entries up to it may differ from the
     * leader's at equal terms.
     */
    private volatile long obsoleteLogEndIndex;

    private volatile LongSupplier commitIndex = () -> 0;
    private volatile boolean hasProbeFailed;
    private final AtomicLong roundCount = new AtomicLong();

    /** Loads the stored state and starts the node. It blocks, and needs the event loop to run. */
    RaftMember(MemberContext context, LogStateMachine stateMachine) throws IOException {
        this.context = context;
        var reserve = new DiskReserve(context);
        state = StoredState.openState(context.withDevice(reserve), stateMachine);
        gate = new VoteGate(context.address(), state.getCondition());
        transport = new PeerTransport(
                context,
                gate,
                arbiter,
                restartTracker,
                new QuorumFilter(() -> commitIndex.getAsLong(), this::isLoggedMember));
        imageScheduler = new ImageScheduler(context, state.getImageStore());
        admissionControl = new AdmissionControl(context, reserve, imageScheduler);
        admissionControl.measureDiskSpace();
        bridge = new StateMachineBridge(context, stateMachine, state, imageScheduler);
        maintenanceThread = Executors.newSingleThreadScheduledExecutor(context.createThreadFactory("raft-maintenance"));
        PeerId peerId = PeerId.parsePeer(context.address());
        NodeManager.getInstance().addAddress(peerId.getEndpoint());
        node = new MemberNode(GROUP_ID, peerId, state.getTermFile());
        // A member whose log names only itself is elected without a request, first within init. A refill can end at
        // such a membership of the past, so the member's own vote must pass the gate too.
        state.getTermFile()
                .setVoteFilter((_, candidate) ->
                        !candidate.equals(peerId) || context.getPeerAddresses().isEmpty());
        var options = new MemberOptions(context, state, bridge, transport);
        if (!node.init(options)) {
            throw new IOException("cannot start Raft in data directory " + context.dataDirectory());
        }
        logManager = node.getLogManager();
        commitIndex = node::getCommitIndex;
        administrator = new GroupAdministrator(context.address(), node, transport, this::answerProbe);
        slowLinkDetector = new SlowLinkDetector(context.address(), transport);
        serviceMonitor = new ServiceMonitor(context.loop(), stateMachine, transport, state, this::recordLogState);
        congestionMonitor =
                new CongestionMonitor(context.address(), node, state::getTerm, transport, stateMachine::getClientLoad);
        leadershipMonitor = new LeadershipMonitor(
                context,
                node,
                state,
                bridge,
                admissionControl,
                administrator,
                slowLinkDetector,
                serviceMonitor,
                congestionMonitor,
                () -> transport.isAwaitingVote() || state.getTermFile().isWriting());
        membership = readLoggedMembership();
        List<String> storedMembers = Memberships.listAddresses(membership);
        gate.setInitialMembership(contradictsConfiguration(storedMembers) ? createConfiguredMembership() : membership);
        state.getTermFile()
                .setVoteFilter((term, candidate) ->
                        !candidate.equals(peerId) || gate.allowsVoteRequest(false, term, getLastPosition(false)));
        if (!state.isIncomplete() && contradictsConfiguration(storedMembers)) {
            close();
            throw new IOException(
                    "data directory %s belongs to the group %s, not to the metadata addresses %s. If that group is current, set metadata.addresses to it; otherwise start with --format on an empty directory."
                            .formatted(
                                    context.dataDirectory(),
                                    String.join(",", storedMembers),
                                    context.memberAddresses()));
        }
    }

    /** A sole member elects itself without a probe, so its directory must not date from before the group grew. */
    private boolean contradictsConfiguration(List<String> storedMembers) {
        if (storedMembers.equals(List.of(context.address()))) {
            return !context.getPeerAddresses().isEmpty();
        }
        return Collections.disjoint(storedMembers, context.memberAddresses());
    }

    /** Lets the member lead, once the state machine can reach it through the edit log, and starts to probe. */
    void activateMember() {
        MetadataNodeConfig.findGroupSizeNote(membership.getAddressesCount()).ifPresent(logger::warn);
        bridge.allowLeadership();
        maintenanceThread.scheduleWithFixedDelay(
                this::runMaintenance, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        transport.deferCandidacyWhile(this::isCandidacyDeferred);
        leadershipMonitor.start(() -> membership.getAddressesList());
    }

    MemberNode getNode() {
        return node;
    }

    @VisibleForTesting
    long getMaintenanceRoundCount() {
        return roundCount.get();
    }

    VoteGate getGate() {
        return gate;
    }

    /** It blocks. */
    void overrideVoteGate() {
        if (!gate.isOpen() || gate.findAlert(lastSeenPosition).isPresent()) {
            startUnusedTerm();
        }
        gate.overrideGate();
    }

    /** Moves the log to a term above those of all lost entries. It blocks for the election, up to a timeout. */
    void fenceLostEntries() {
        if (Memberships.listAddresses(membership).size() == 1) {
            return;
        }
        long term = startUnusedTerm();
        long deadlineNanos = System.nanoTime() + FENCE_TIMEOUT.toNanos();
        while (logManager.getTerm(node.getCommitIndex()) < term && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(MAINTENANCE_INTERVAL_MILLIS));
        }
    }

    /**
     * Absent members may have used any of the next terms, and entries with equal terms and indexes pass for equal. So the
     * term jumps to the wall clock in milliseconds, as at a restore.
     */
    private long startUnusedTerm() {
        long knownTerm = Math.max(state.getTerm(), gate.getTermFloor());
        long term = Math.max(System.currentTimeMillis(), knownTerm + MIN_OVERRIDE_TERM_STEP);
        node.raiseTerm(term);
        return term;
    }

    /**
     * Keeps the marker of an accepted loss until an image has the new generation. After a restart with neither, this member
     * would ignore one that has missed the acceptance.
     */
    void recordLogState(ProbeRequest probe) {
        if (probe.getLogState() != LogState.INTACT
                || state.getGenerationAfterLoss() == 0
                || bridge.isGenerationStored(probe.getGeneration())) {
            state.recordLogState(probe.getLogState(), probe.getGenerationAfterLoss());
        }
    }

    /**
     * Returns whether the entry at {@code index} of the leader of {@code leaderTerm} rules out one that this member knows to
     * be committed, as after an override or an accepted loss. JRaft cannot undo an applied entry, so the member then stops, and is refilled.
     */
    boolean stopIfDiverged(long leaderTerm, long index, long term) {
        // Beyond an obsolete log no append matches, and an image replaces all of it. Index 0 matches no entry.
        boolean isInObsoleteLog = index > 0 && index <= obsoleteLogEndIndex;
        if (!isInObsoleteLog && !node.contradictsCommittedEntry(leaderTerm, index, term)) {
            return false;
        }
        var failure = new IOException(
                "the leader of term %d has given up entries that this server may hold. The next start moves this server's state to damaged/, and refills it"
                        .formatted(leaderTerm));
        try {
            state.markDiverged();
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
        context.onFatalError().accept(failure);
        return true;
    }

    RestartTracker getRestartTracker() {
        return restartTracker;
    }

    PreVoteArbiter getArbiter() {
        return arbiter;
    }

    AdmissionControl getAdmissionControl() {
        return admissionControl;
    }

    CongestionMonitor getCongestionMonitor() {
        return congestionMonitor;
    }

    int getCongestionTimeoutMillis() {
        return transport.getCongestionTimeoutMillis();
    }

    String getLeaderAddress() {
        return bridge.getLeaderAddress();
    }

    /** Reports the last entry in memory, because it may still commit. */
    ProbeResponse answerProbe() {
        ProbeResponse.Builder response = gate.createResponse(state.getTerm(), getLastPosition(false));
        Optional.ofNullable(serviceMonitor.getContacts()).ifPresent(response::setContacts);
        return response.setHasLostEntries(state.hasLostEntries())
                .setGenerationAfterLoss(state.getGenerationAfterLoss())
                .setGeneration(bridge.getGeneration())
                .setIsConfiguredAlone(context.getPeerAddresses().isEmpty())
                .setIsLeader(node.isLeader(false))
                .setHasDiskSpace(admissionControl.hasDiskSpace())
                .setSyncedLogIndex(state.getSyncedIndex())
                .setHasStalledImages(admissionControl.hasStalledImages())
                .setAppliedIndex(bridge.getAppliedIndex())
                .setMembership(gate.getLatestMembership(readLoggedMembership()))
                .build();
    }

    CompletableFuture<Long> measureRoundTrip(String excludedAddress) {
        return slowLinkDetector.measureRoundTrip(membership.getAddressesList(), excludedAddress);
    }

    void onLeaderYielded(long term) {
        leadershipMonitor.onLeaderYielded(term);
    }

    boolean isCandidacyDeferred() {
        return leadershipMonitor.isCandidacyDeferred();
    }

    GroupAdministrator getAdministrator() {
        return administrator;
    }

    /** Returns the latest known membership, as the same instance until it changes. */
    Membership getMembership() {
        return membership;
    }

    int getCommonFormatVersion() {
        return Memberships.listAddresses(membership).stream()
                .filter(member -> !member.equals(context.address()))
                .mapToInt(transport::getLogFormatVersion)
                .reduce(LogFormat.CURRENT_VERSION, Math::min);
    }

    void requestImageVerification() {
        imageScheduler.requestVerification();
    }

    /** Adds this member's state to {@code status}, without waiting for any of JRaft's locks. */
    void describeMember(MetadataServerStatus.Builder status) {
        status.setIsLeader(bridge.isLeader())
                .setLeaderAddress(bridge.getLeaderAddress())
                .setTerm(state.getTerm())
                .setAppliedIndex(bridge.getAppliedIndex());
        if (status.getLeaderAddress().isEmpty()) {
            gate.findAlert(lastSeenPosition).ifPresent(status::addAlerts);
        }
        status.addAllAlerts(admissionControl.getAlerts()).addAllAlerts(serviceMonitor.getAlerts());
        imageScheduler.describeImage(status.setLogBytes(state.getLog().getSizeBytes()));
        List<String> members = membership.getAddressesList();
        if (!members.contains(context.address())) {
            status.addAlerts(Alerts.createAlert(
                    AlertKind.NOT_A_MEMBER,
                    "Metadata server %s is not one of the members %s.".formatted(context.address(), members),
                    "Add it with `leasefs admin set-members`, or stop it."));
        } else if (!Set.copyOf(members).equals(Set.copyOf(context.memberAddresses()))) {
            status.addAlerts(Alerts.createAlert(
                    AlertKind.MEMBERS_DIFFER,
                    "Metadata server %s started with the metadata.addresses %s, and the members are %s."
                            .formatted(context.address(), context.memberAddresses(), members),
                    describeMembershipRemedy(members)));
        }
    }

    private String describeMembershipRemedy(List<String> members) {
        String action = context.memberAddresses().containsAll(members)
                ? "Once the missing servers run, add them with `leasefs admin set-members %s`"
                        .formatted(String.join(" ", context.memberAddresses()))
                : "Run `leasefs admin set-members`";
        return action
                + ", or correct metadata.addresses in the files of all nodes and clients and restart this server.";
    }

    /** Returns the last membership in the log or the image, and the configured one if both are empty. */
    private Membership readLoggedMembership() {
        ConfigurationEntry entry = logManager.checkAndSetConfiguration(new ConfigurationEntry());
        if (entry.isEmpty()) {
            return createConfiguredMembership();
        }
        Membership.Builder logged = Membership.newBuilder()
                .setTerm(entry.getId().getTerm())
                .setIndex(entry.getId().getIndex());
        entry.getConf().forEach(peer -> logged.addAddresses(peer.getEndpoint().toString()));
        entry.getOldConf()
                .forEach(peer -> logged.addOldAddresses(peer.getEndpoint().toString()));
        return logged.build();
    }

    private Membership createConfiguredMembership() {
        return Membership.newBuilder()
                .addAllAddresses(context.memberAddresses())
                .build();
    }

    private boolean isLoggedMember(String address) {
        return Memberships.listAddresses(readLoggedMembership()).contains(address);
    }

    private void refreshMembership() {
        Membership latest = gate.getLatestMembership(readLoggedMembership());
        if (!latest.equals(membership)) {
            List<String> oldAddresses = Memberships.listAddresses(membership);
            List<String> newAddresses = Memberships.listAddresses(latest);
            membership = latest;
            // A server that is being added is in neither list, and may have a probe or an image installation running.
            transport.closeChannels(address -> oldAddresses.contains(address) && !newAddresses.contains(address));
        }
    }

    private LogPosition getLastPosition(boolean waitsForSync) {
        LogId id = logManager.getLastLogId(waitsForSync);
        return new LogPosition(id.getTerm(), id.getIndex());
    }

    private void runMaintenance() {
        try {
            lastSeenPosition = getLastPosition(false);
            refreshMembership();
            if (!gate.isOpen()) {
                probePeers();
            }
            if (!gate.isOpen() && hasProbeFailed && roundCount.get() >= ROUNDS_BEFORE_EARLY_REPLAY) {
                startEarlyReplay();
            } else if (roundCount.get() % ROUNDS_PER_COMMIT_HINT == 0) {
                storeCommitHint();
            }
            if (state.isIncomplete() && gate.isCaughtUp(state.getTerm(), getLastPosition(true))) {
                state.markComplete();
            }
            if (admissionControl.hasSpaceForImage()) {
                imageScheduler.startImageIfDue(node);
            }
            state.getLog().purgeSegments();
            admissionControl.measureDiskSpace();
            roundCount.incrementAndGet();
        } catch (IOException | RuntimeException | Error e) {
            context.onFatalError().accept(e);
        }
    }

    /**
     * After a restart of all members, no election precedes the start of the slowest. So a member replays what it knew to be
     * committed meanwhile. It does not beside a running group, which may have given up those entries after an override:
     * a member can drop an entry that it has not applied, and otherwise {@linkplain #stopIfDiverged stops}.
     */
    private void startEarlyReplay() {
        LogId hint = state.getCommitHintFile().getHint();
        // Logs with the same term at an index are equal up to it.
        if (hint.getIndex() > node.getCommitIndex()
                && logManager.getTerm(hint.getIndex()) == hint.getTerm()
                && !state.isIncomplete()
                && !state.hasLostEntries()) {
            gate.runIfGroupIsStarting(() -> node.raiseCommitIndex(hint.getIndex()));
        }
    }

    private void storeCommitHint() {
        long index = node.getCommitIndex();
        long term =
                gate.isOpen() && index > state.getImageStore().getLastSnapshotIndex() ? logManager.getTerm(index) : 0;
        if (term != 0) {
            state.getCommitHintFile().storeHint(new LogId(index, term));
        }
    }

    /** Includes the configured addresses, because all members that an old disk names may have been replaced. */
    private void probePeers() {
        Stream.concat(context.memberAddresses().stream(), Memberships.listAddresses(membership).stream())
                .distinct()
                .filter(peer -> !peer.equals(context.address()))
                .forEach(peer -> transport.probePeer(peer).whenComplete((response, error) -> {
                    if (error == null) {
                        recordResponse(peer, response);
                    } else {
                        hasProbeFailed = true;
                    }
                }));
    }

    private void recordResponse(String peer, ProbeResponse response) {
        LogPosition position = lastSeenPosition;
        if (!gate.isOpen()
                && !state.isIncomplete()
                && !state.hasLostEntries()
                && response.getGeneration() > bridge.getGeneration()
                && response.getLastLogTerm() >= position.term() + MIN_OVERRIDE_TERM_STEP) {
            obsoleteLogEndIndex = position.index();
        }
        // That generation is above all that preceded the loss, so only accepting the loss has reached it.
        boolean isLossAccepted =
                response.getGenerationAfterLoss() > 0 && bridge.getGeneration() >= response.getGenerationAfterLoss();
        // A log that has lost entries uses their terms and indexes again, so even a longer one may lack those of this
        // log.
        if (response.getHasLostEntries()
                && !isLossAccepted
                && !state.hasLostEntries()
                && ((position.index() > 0 && !state.isIncomplete())
                        || response.getLastLogIndex() < position.index()
                        || response.getLastLogTerm() < position.term())) {
            gate.recordStalePeer(peer);
        } else {
            gate.recordResponse(peer, response);
        }
    }

    /** Stops the node. The event loop must still run. */
    @Override
    public void close() {
        leadershipMonitor.close();
        maintenanceThread.close();
        storeCommitHint();
        bridge.forbidLeadership();
        var shutdown = new CompletableFuture<Status>();
        node.shutdown(shutdown::complete);
        shutdown.join();
        imageScheduler.close();
        transport.close();
    }
}
