package io.leasefs.http;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Numbers requests in the order in which a peer sent them, if it opens a connection for each and waits for no response.
 * Their handlers start in any order, so a connection's first request is numbered by the only acceptor thread.
 * Thread-safe.
 */
public final class ArrivalOrder implements SelectorManager.AcceptListener {
    /** A connection that has sent no request for this long was opened in advance, and nothing waits for it. */
    private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final PauseDetector pauses;

    private final AtomicLong lastSequenceNumber = new AtomicLong();
    private final Map<SelectableChannel, Arrival> unconfirmedArrivals = new ConcurrentHashMap<>();

    /** The position of one request. */
    public final class Arrival {
        private final long sequenceNumber = lastSequenceNumber.incrementAndGet();
        private final CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
        private final InetAddress peer;

        private Arrival(SelectableChannel channel) {
            peer = requireNonNull(((SocketChannel) channel).socket().getInetAddress());
        }

        public long getSequenceNumber() {
            return sequenceNumber;
        }

        /** Declares that the handler has recorded this request, so that later ones can find it. Its end does too. */
        public void confirmArrival() {
            confirmation.complete(true);
        }

        /** Waits until the earlier requests of the same host are confirmed. */
        public void waitForEarlierArrivals() {
            for (Arrival other : List.copyOf(unconfirmedArrivals.values())) {
                if (other.sequenceNumber < sequenceNumber && other.peer.equals(peer)) {
                    other.confirmation.join();
                }
            }
        }
    }

    ArrivalOrder(PauseDetector pauses) {
        this.pauses = pauses;
    }

    @Override
    public void onAccepting(SelectableChannel channel) {
        var arrival = new Arrival(channel);
        unconfirmedArrivals.put(channel, arrival);
        arrival.confirmation.thenRun(() -> unconfirmedArrivals.remove(channel));
        Scheduler.Task timeout = pauses.scheduleTimeout(arrival::confirmArrival, FIRST_REQUEST_TIMEOUT);
        arrival.confirmation.thenRun(timeout::cancel);
    }

    @Override
    public void onClosed(SelectableChannel channel) {
        Arrival arrival = unconfirmedArrivals.get(channel);
        if (arrival != null) {
            arrival.confirmArrival();
        }
    }

    Arrival startRequest(SelectableChannel channel) {
        Arrival arrival = unconfirmedArrivals.get(channel);
        return arrival != null ? arrival : new Arrival(channel);
    }
}
