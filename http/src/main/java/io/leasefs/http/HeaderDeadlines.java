package io.leasefs.http;

import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Closes a connection whose next request header is not complete in time. An idle timeout alone would let a peer without
 * credentials hold a connection by sending single bytes.
 */
final class HeaderDeadlines implements Connection.Listener {
    private final ConcurrentMap<Connection, Scheduler.Task> closeTasks = new ConcurrentHashMap<>();
    private final Scheduler scheduler;
    private final Duration timeout;

    HeaderDeadlines(Scheduler scheduler, Duration timeout) {
        this.scheduler = scheduler;
        this.timeout = timeout;
    }

    @Override
    public void onOpened(Connection connection) {
        closeTasks.put(connection, scheduleClose(connection));
    }

    @Override
    public void onClosed(Connection connection) {
        cancelDeadline(connection);
        closeTasks.remove(connection);
    }

    void cancelDeadline(Connection connection) {
        Scheduler.Task task = closeTasks.get(connection);
        if (task != null) {
            task.cancel();
        }
    }

    void restartDeadline(Connection connection) {
        closeTasks.computeIfPresent(connection, (_, _) -> scheduleClose(connection));
    }

    private Scheduler.Task scheduleClose(Connection connection) {
        return scheduler.schedule(connection.getEndPoint()::close, timeout);
    }
}
