package io.leasefs.http;

import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Bounds the connections that have no request in progress, in time and in number. An idle timeout alone would let a
 * peer without credentials hold a connection by sending single bytes, and a connection limit alone would let idle
 * viewers occupy the connections that uploads need.
 */
final class IdleConnections implements Connection.Listener, SelectorManager.AcceptListener {
    private record Entry(long sequenceNumber, Scheduler.Task closeTask) {}

    /** Jetty opens the accepted connections on many threads, so a new one can be opened before hundreds of older ones. */
    private final Map<Object, Long> sequenceNumbersByUnopenedChannel = new HashMap<>();

    private final Map<Connection, Entry> entriesByConnection = new HashMap<>();
    private final TreeMap<Long, Connection> connectionsBySequenceNumber = new TreeMap<>();
    private final PauseDetector pauses;
    private final Duration timeout;
    private final int maxCount;
    private long lastSequenceNumber;

    IdleConnections(PauseDetector pauses, Duration timeout, int maxCount) {
        this.pauses = pauses;
        this.timeout = timeout;
        this.maxCount = maxCount;
    }

    @Override
    public synchronized void onAccepting(SelectableChannel channel) {
        sequenceNumbersByUnopenedChannel.put(channel, ++lastSequenceNumber);
    }

    @Override
    public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
        onClosed(channel);
    }

    @Override
    public synchronized void onClosed(SelectableChannel channel) {
        sequenceNumbersByUnopenedChannel.remove(channel);
    }

    @Override
    public void onOpened(Connection connection) {
        addConnection(connection);
    }

    @Override
    public void onClosed(Connection connection) {
        removeConnection(connection);
    }

    synchronized void removeConnection(Connection connection) {
        Entry entry = entriesByConnection.remove(connection);
        if (entry != null) {
            connectionsBySequenceNumber.remove(entry.sequenceNumber);
            entry.closeTask.cancel();
        }
    }

    /** Closes the connection after the timeout, or once {@code maxCount} connections were accepted or became idle after it. */
    void addConnection(Connection connection) {
        EndPoint endPoint = connection.getEndPoint();
        Connection oldest;
        synchronized (this) {
            Long acceptNumber = sequenceNumbersByUnopenedChannel.remove(
                    (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint).getTransport());
            if (!endPoint.isOpen()) {
                return;
            }
            removeConnection(connection);
            long sequenceNumber = acceptNumber == null ? ++lastSequenceNumber : acceptNumber;
            startTimeout(connection, sequenceNumber, timeout, true);
            connectionsBySequenceNumber.put(sequenceNumber, connection);
            if (entriesByConnection.size() <= maxCount) {
                return;
            }
            oldest = connectionsBySequenceNumber.firstEntry().getValue();
            removeConnection(oldest);
        }
        oldest.getEndPoint().close();
    }

    private synchronized void startTimeout(
            Connection connection, long sequenceNumber, Duration delay, boolean isExtensible) {
        Scheduler.Task closeTask =
                pauses.scheduleTimeout(() -> handleTimeout(connection, sequenceNumber, isExtensible), delay);
        entriesByConnection.put(connection, new Entry(sequenceNumber, closeTask));
    }

    private void handleTimeout(Connection connection, long sequenceNumber, boolean isExtensible) {
        synchronized (this) {
            // A request may have started since the task was due.
            if (!connectionsBySequenceNumber.containsKey(sequenceNumber)) {
                return;
            }
            Duration gracePeriod = pauses.getRemainingGracePeriod(timeout);
            if (isExtensible && gracePeriod.isPositive()) {
                startTimeout(connection, sequenceNumber, gracePeriod, false);
                return;
            }
        }
        connection.getEndPoint().close();
    }
}
