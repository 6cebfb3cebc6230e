package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.raft.storage.StoredState;
import io.leasefs.metadata.wire.Contacts;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Alert;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches what Raft's heartbeats do not show: whether the event loop runs, who reaches each member, whether the
 * followers advance, and whether the log has lost entries. One thread calls the check methods, once per second.
 */
final class ServiceMonitor {
    static final int MAX_STALLED_CHECK_COUNT = 10;

    private final EventLoop loop;
    private final LogStateMachine stateMachine;
    private final PeerTransport transport;
    private final StoredState state;
    private final Consumer<ProbeRequest> logStateListener;
    private volatile ProbeRequest probeRequest = ProbeRequest.getDefaultInstance();
    private final Map<String, Follower> followersByAddress = new HashMap<>();
    private CompletableFuture<Contacts> sample = CompletableFuture.completedFuture(Contacts.getDefaultInstance());
    private int stalledCheckCount;
    private volatile @Nullable Contacts contacts;
    private volatile List<Alert> alerts = List.of();

    private static final class Follower {
        final LagDetector lagDetector = new LagDetector();
        IsolationDetector isolationDetector = new IsolationDetector();
        CompletableFuture<ProbeResponse> probe = new CompletableFuture<>();
    }

    /** @param logStateListener gets the log state that the followers get, and may block */
    ServiceMonitor(
            EventLoop loop,
            LogStateMachine stateMachine,
            PeerTransport transport,
            StoredState state,
            Consumer<ProbeRequest> logStateListener) {
        this.logStateListener = logStateListener;
        this.state = state;
        this.loop = loop;
        this.stateMachine = stateMachine;
        this.transport = transport;
    }

    /** Returns null if the event loop has stalled. Any thread may call it. */
    @Nullable
    Contacts getContacts() {
        return contacts;
    }

    /** Any thread may call it. */
    List<Alert> getAlerts() {
        return alerts;
    }

    void checkLoop() {
        if (sample.isDone()) {
            contacts = sample.join();
            stalledCheckCount = 0;
            sample = CompletableFuture.supplyAsync(this::sampleStateMachine, loop);
        } else if (++stalledCheckCount >= MAX_STALLED_CHECK_COUNT) {
            contacts = null;
        }
    }

    private Contacts sampleStateMachine() {
        ProbeRequest request = ProbeRequest.newBuilder()
                .setLogState(stateMachine.getLogState())
                .setGenerationAfterLoss(stateMachine.getGenerationAfterLoss())
                .setGeneration(stateMachine.getGeneration())
                .build();
        if (!request.equals(probeRequest) || (request.getLogState() == LogState.INTACT && state.hasLostEntries())) {
            probeRequest = request;
            Thread.startVirtualThread(() -> logStateListener.accept(probeRequest));
        }
        return stateMachine.getContacts();
    }

    /**
     * Evaluates the probes of the previous check, and sends new ones.
     *
     * @param followerAddresses empty unless this member leads
     * @param handover receives a follower that should lead, and the reason
     */
    void checkFollowers(List<String> followerAddresses, long appliedIndex, BiConsumer<String, String> handover) {
        followersByAddress.keySet().retainAll(followerAddresses);
        List<Alert> newAlerts = new ArrayList<>();
        for (String address : followerAddresses) {
            Follower follower = followersByAddress.computeIfAbsent(address, _ -> new Follower());
            ProbeResponse response = follower.probe
                    .exceptionally(_ -> ProbeResponse.getDefaultInstance())
                    .getNow(ProbeResponse.getDefaultInstance());
            follower.probe = transport.probePeer(address, probeRequest);
            if (response.hasContacts()) {
                follower.isolationDetector
                        .checkContacts(contacts, response.getContacts())
                        .ifPresent(reason -> handover.accept(address, reason));
            } else {
                follower.isolationDetector = new IsolationDetector();
            }
            follower.lagDetector
                    .checkLag(address, appliedIndex, response.getAppliedIndex())
                    .ifPresent(newAlerts::add);
        }
        alerts = List.copyOf(newAlerts);
    }
}
