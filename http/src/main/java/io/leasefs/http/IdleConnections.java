package io.leasefs.http;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Bounds the connections that have no request in progress, in time and in number. An idle timeout alone would let a
 * peer without credentials hold a connection by sending single bytes, and a connection limit alone would let idle
 * viewers occupy the connections that uploads need.
 */
final class IdleConnections implements Connection.Listener {
    /** The oldest first. */
    private final SequencedMap<Connection, Scheduler.Task> closeTasks = new LinkedHashMap<>();

    private final Scheduler scheduler;
    private final Duration timeout;
    private final int maxCount;

    IdleConnections(Scheduler scheduler, Duration timeout, int maxCount) {
        this.scheduler = scheduler;
        this.timeout = timeout;
        this.maxCount = maxCount;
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
        Scheduler.Task task = closeTasks.remove(connection);
        if (task != null) {
            task.cancel();
        }
    }

    /** Closes the connection after the timeout, or once {@code maxCount} connections have become idle after it. */
    void addConnection(Connection connection) {
        Map.Entry<Connection, Scheduler.Task> oldest;
        synchronized (this) {
            if (!connection.getEndPoint().isOpen()) {
                return;
            }
            closeTasks.put(connection, scheduler.schedule(connection.getEndPoint()::close, timeout));
            if (closeTasks.size() <= maxCount) {
                return;
            }
            oldest = closeTasks.pollFirstEntry();
        }
        oldest.getValue().cancel();
        oldest.getKey().getEndPoint().close();
    }
}
