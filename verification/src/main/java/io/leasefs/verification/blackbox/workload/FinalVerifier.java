package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import com.google.common.base.Throwables;
import io.leasefs.cli.common.Deadline;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.FileStatus;
import io.leasefs.client.ListingPage;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.verification.blackbox.checker.HistoryChecker;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.ObjectVersion;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.OperationType.Category;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Records the state of every scope once the faults have ended. It closes no file, so files must close by themselves. */
public final class FinalVerifier {
    private static final String SALVAGE_DIRECTORY = "/salvaged";

    /** FILE-EPOCH-OFFSET, and the source's name if it is known. Unflushed bytes can end inside a record, and do not match. */
    private static final Pattern SALVAGED_NAME = Pattern.compile("\\d+-\\d+-(\\d++)(?!-unflushed).*");

    private final boolean isRestored;
    private final AsyncClient client;
    private final OperationRecorder recorder;
    private final Deadline deadline;

    private FinalVerifier(AsyncClient client, History history, Duration timeout, boolean isRestored) {
        this.isRestored = isRestored;
        this.client = client;
        recorder = new OperationRecorder(history, "verifier");
        deadline = new Deadline(timeout);
    }

    /** Appends to {@code history}. Once {@code timeout} has passed, each remaining scope gets one attempt. */
    public static void recordFinalState(
            List<Operation> operations, History history, ClientFactory clientFactory, Duration timeout)
            throws IOException {
        try (ClientProcess process = clientFactory.startClient(0)) {
            FinalVerifier verifier = new FinalVerifier(
                    process.getClient(),
                    history,
                    timeout,
                    HistoryChecker.findBackup(operations).isPresent());
            listScopes(operations, operation -> operation.hasType(OperationType.TRASH))
                    .forEach(verifier::restoreIfDeleted);
            listScopes(
                            operations,
                            operation -> operation.hasType(OperationType.OPEN_NEW) && operation.hasOutcome(Outcome.OK))
                    .forEach(verifier::verifyFile);
            listScopes(operations, operation -> operation.request().type().getCategory() == Category.NAMESPACE)
                    .forEach(verifier::verifyTree);
            listScopes(operations, operation -> operation.request().type().getCategory() == Category.OBJECT)
                    .forEach(verifier::verifyObject);
            ObjectWatcher.resumeWatcher(verifier.client, verifier.recorder, operations)
                    .ifPresent(verifier::readRemainingEvents);
            if (verifier.isRestored) {
                verifier.readSalvagedFiles(operations);
            }
        }
    }

    /** Fails unless one attempt to create, flush and close a new file succeeds. */
    public static void checkWriteSucceeds(ClientFactory clientFactory) throws IOException {
        try (ClientProcess process = clientFactory.startClient(0)) {
            AsyncWriter writer = waitForResult(process.getClient().createFile("/final-write"));
            waitForResult(writer.write(ByteBuffer.allocate(1)));
            waitForResult(writer.flush());
            waitForResult(writer.close());
        }
    }

    private static List<String> listScopes(List<Operation> operations, Predicate<Operation> filter) {
        return operations.stream()
                .filter(filter)
                .map(operation -> operation.request().scope())
                .distinct()
                .toList();
    }

    private void restoreIfDeleted(String path) {
        recordWithRetries(OperationType.RESTORE, path, () -> {
            try {
                return TrashWorker.restoreFile(client, path);
            } catch (IOException e) {
                if (!(Throwables.getRootCause(e) instanceof NotFoundException)) {
                    throw e;
                }
                waitForResult(client.getStatus(path));
                return Response.OK;
            }
        });
    }

    private void verifyFile(String path) {
        ReaderWorker reader = new ReaderWorker(client, recorder, new Random(path.hashCode()));
        Response read =
                recordWithRetries(isRestored ? OperationType.RESTORED_READ : OperationType.FINAL_READ, path, () -> {
                    FileStatus status = waitForResult(client.getStatus(path));
                    checkClosed(status);
                    return reader.readFile(path).withEndUnproven(status.isEndUnproven());
                });
        if (read.isRejectedWith("NOT_FOUND")) {
            return;
        }
        recordWithRetries(OperationType.FINAL_REPLICATION, path, () -> {
            listRecoveredEntries(path);
            return Response.OK;
        });
    }

    private void verifyObject(String path) {
        ReaderWorker reader = new ReaderWorker(client, recorder, new Random(1));
        recordWithRetries(
                OperationType.FINAL_OBJECT,
                path,
                () -> listEntriesIfPresent(path).isEmpty()
                        ? Response.ofLength(ObjectVersion.ABSENT, false)
                        : ObjectWorker.decodeObject(path, reader.readBytes(path)));
    }

    private void readRemainingEvents(ObjectWatcher watcher) {
        recordWithRetries(OperationType.FINAL_EVENTS, watcher.getDirectory(), () -> {
            String markerPath = watcher.createEndMarker();
            while (watcher.recordChanges().stream()
                    .noneMatch(change -> change.event().getPath().equals(markerPath))) {
                deadline.waitForNextPoll("the change feed has no event of " + markerPath);
            }
            return Response.OK;
        });
    }

    private void verifyTree(String tree) {
        recordWithRetries(
                OperationType.FINAL_TREE,
                tree,
                () -> NamespaceWorker.describeStatuses(
                        tree, isRestored ? listEntriesIfPresent(tree) : listRecoveredEntries(tree)));
    }

    /** A salvaged file starts with the id of its writer, which gives the path of its source. */
    private void readSalvagedFiles(List<Operation> operations) throws IOException {
        Map<Long, String> pathsByWriterId = operations.stream()
                .filter(open -> open.hasType(OperationType.OPEN_NEW) || open.hasType(OperationType.OPEN_APPEND))
                .collect(Collectors.toMap(
                        open -> open.request().writerId(),
                        open -> open.request().scope()));
        ReaderWorker reader = new ReaderWorker(client, recorder, new Random(1));
        for (FileStatus status : listEntriesIfPresent(SALVAGE_DIRECTORY)) {
            Matcher name = SALVAGED_NAME.matcher(status.getName());
            byte[] content = reader.readBytes(status.path());
            String path = content.length < Long.BYTES
                    ? null
                    : pathsByWriterId.get(ByteBuffer.wrap(content).getLong());
            if (name.matches() && path != null) {
                recorder.recordCall(
                        Request.forPath(OperationType.SALVAGED_READ, path, status.path(), ""),
                        () -> RecordCodec.decodeRange(path, Long.parseLong(name.group(1)), content));
            }
        }
    }

    private List<FileStatus> listEntriesIfPresent(String path) throws IOException {
        try {
            return listRecoveredEntries(path);
        } catch (IOException e) {
            if (Throwables.getRootCause(e) instanceof NotFoundException) {
                return List.of();
            }
            throw e;
        }
    }

    /** Lists {@code path} recursively, and fails unless every file is closed and fully replicated. */
    private List<FileStatus> listRecoveredEntries(String path) throws IOException {
        List<FileStatus> statuses = new ArrayList<>();
        ListingPage page;
        String lastName = "";
        do {
            page = waitForResult(client.listDirectoryPage(path, lastName, 0, true));
            for (FileStatus status : page.entries()) {
                checkClosed(status);
                if (status.health().getUnderReplicatedChunkCount()
                                + status.health().getMissingChunkCount()
                        > 0) {
                    throw new IOException("lacks replicas: " + status);
                }
                statuses.add(status);
                statuses.addAll(status.isDirectory() ? listRecoveredEntries(status.path()) : List.of());
                lastName = status.getName();
            }
        } while (page.hasMore());
        return statuses;
    }

    private static void checkClosed(FileStatus status) throws IOException {
        if (status.isOpen()) {
            throw new IOException("still open: " + status);
        }
    }

    /** Retries until the deadline, except after errors that already violate a promise. */
    private Response recordWithRetries(OperationType type, String scope, OperationRecorder.Call<Response> call) {
        return recorder.recordCall(Request.forScope(type, scope), () -> {
            while (true) {
                try {
                    return call.makeCall();
                } catch (IOException e) {
                    Throwable cause = Throwables.getRootCause(e);
                    if (deadline.hasExpired()
                            || cause instanceof NotFoundException
                            || cause instanceof RecordCodec.CorruptContentException) {
                        throw e;
                    }
                    Deadline.sleepPollInterval();
                }
            }
        });
    }
}
