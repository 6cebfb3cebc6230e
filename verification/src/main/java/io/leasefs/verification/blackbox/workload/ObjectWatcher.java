package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.ChangeFeed;
import io.leasefs.client.ChangeFeed.Change;
import io.leasefs.client.CreateOptions;
import io.leasefs.protocol.wire.ChangeEvent;
import io.leasefs.verification.blackbox.history.ObjectVersion;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Records the change feed of the S3 objects. Each read resumes from the last recorded cursor, as a restarted program would. */
final class ObjectWatcher {
    private static final String END_MARKER_PREFIX = "/end-";

    private final AsyncClient client;
    private final OperationRecorder recorder;
    private final String directory;
    private volatile String cursor;

    ObjectWatcher(AsyncClient client, OperationRecorder recorder, String directory, String cursor) {
        this.client = client;
        this.recorder = recorder;
        this.directory = directory;
        this.cursor = cursor;
    }

    /** Returns a watcher that continues the one in {@code history}, if that has started. */
    static Optional<ObjectWatcher> resumeWatcher(
            AsyncClient client, OperationRecorder recorder, List<Operation> history) {
        List<Request> requests = history.stream()
                .filter(operation -> operation.hasOutcome(Outcome.OK))
                .filter(operation ->
                        operation.hasType(OperationType.WATCH) || operation.hasType(OperationType.OBJECT_EVENT))
                .map(Operation::request)
                .toList();
        return requests.stream()
                .findFirst()
                .map(watch -> new ObjectWatcher(
                        client, recorder, watch.scope(), requests.getLast().path()));
    }

    /** Returns whether every later change will be recorded. */
    boolean hasStarted() {
        return !cursor.isEmpty();
    }

    /** Waits for the next changes, and returns them. */
    List<Change> recordChanges() throws IOException {
        var feed = new ChangeFeed(client, directory, cursor);
        List<Change> changes = waitForResult(feed.readChanges());
        if (!hasStarted()) {
            recordEvent(OperationType.WATCH, directory, feed.getCursor(), ObjectVersion.ABSENT);
        }
        for (Change change : changes) {
            ChangeEvent event = change.event();
            boolean isObject = !event.getIsDirectory() && !event.getPath().startsWith(directory + END_MARKER_PREFIX);
            if (isObject && event.getKind() != ChangeEvent.Kind.CREATED) {
                long version = event.getKind() == ChangeEvent.Kind.DELETED ? ObjectVersion.ABSENT : event.getLength();
                recordEvent(OperationType.OBJECT_EVENT, event.getPath(), change.cursor(), version);
            }
        }
        cursor = feed.getCursor();
        return changes;
    }

    /** Creates a marker file, and returns its path, whose event follows those of all earlier changes. */
    String createEndMarker() throws IOException {
        String path = directory + END_MARKER_PREFIX + UUID.randomUUID();
        waitForResult(waitForResult(client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true)))
                .close());
        return path;
    }

    String getDirectory() {
        return directory;
    }

    private void recordEvent(OperationType type, String scope, String eventCursor, long version) {
        recorder.recordCall(Request.forPath(type, scope, eventCursor, ""), () -> Response.ofLength(version, false));
    }
}
