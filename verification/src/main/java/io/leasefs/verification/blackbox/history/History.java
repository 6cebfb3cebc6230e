package io.leasefs.verification.blackbox.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A history file, open for appending. Each operation is one JSON line before it is sent and another, with the
 * same id, once it completes. The later line wins, so the operations of a killed harness stay UNKNOWN.
 */
public final class History implements AutoCloseable {
    private static final ObjectMapper JSON =
            new ObjectMapper().setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE);
    private static final Response PENDING = Response.ofError(Outcome.UNKNOWN, "no response");

    private final Writer output;
    private final long originNanos;
    private final Map<OperationType, Long> lastSuccessIdsByType = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Throwable> firstUncheckedException = new AtomicReference<>();
    private long nextId;

    /** Opens {@code file}. If it exists, ids and the clock continue after its last operation. */
    public History(Path file) throws IOException {
        List<Operation> operations = Files.exists(file) ? readOperations(file) : List.of();
        long lastNanos =
                operations.stream().mapToLong(Operation::completeNanos).max().orElse(0);
        nextId = operations.isEmpty() ? 1 : operations.getLast().id() + 1;
        originNanos = System.nanoTime() - lastNanos - 1;
        output = Files.newBufferedWriter(file, UTF_8, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Returns the operations of {@code file} in the order of their invocation. */
    public static List<Operation> readOperations(Path file) throws IOException {
        Map<Long, Operation> operationsById = new TreeMap<>();
        try (BufferedReader reader = Files.newBufferedReader(file, UTF_8)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                Operation operation = JSON.readValue(line, Operation.class);
                operationsById.put(operation.id(), operation);
            }
        }
        return List.copyOf(operationsById.values());
    }

    /** Returns the line that represents {@code operation}. */
    public static String formatOperation(Operation operation) {
        try {
            return JSON.writeValueAsString(operation);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Must be called before the request is sent. */
    public synchronized Operation recordInvocation(String client, Request request) {
        long nowNanos = getNanoTime();
        return appendOperation(new Operation(nextId++, client, nowNanos, nowNanos, request, PENDING));
    }

    public Operation recordCompletion(Operation invocation, Response response) {
        if (response.outcome() == Outcome.OK) {
            lastSuccessIdsByType.merge(invocation.request().type(), invocation.id(), Math::max);
        }
        return appendOperation(new Operation(
                invocation.id(),
                invocation.client(),
                invocation.invokeNanos(),
                getNanoTime(),
                invocation.request(),
                response));
    }

    /** Records {@code error} in the history, so that a later check of the file fails too. */
    public void recordUncheckedException(String client, Throwable error) {
        firstUncheckedException.compareAndSet(null, error);
        recordCompletion(
                recordInvocation(client, Request.forScope(OperationType.UNCHECKED_EXCEPTION, error.toString())),
                Response.ofError(Outcome.UNKNOWN, Throwables.getStackTraceAsString(error)));
    }

    public Optional<Throwable> findUncheckedException() {
        return Optional.ofNullable(firstUncheckedException.get());
    }

    public synchronized long getNextId() {
        return nextId;
    }

    /** Returns whether an operation of {@code type} with an id of at least {@code firstId} has succeeded. */
    public boolean hasSucceededSince(OperationType type, long firstId) {
        return lastSuccessIdsByType.getOrDefault(type, 0L) >= firstId;
    }

    private long getNanoTime() {
        return System.nanoTime() - originNanos;
    }

    private synchronized Operation appendOperation(Operation operation) {
        try {
            output.write(formatOperation(operation) + "\n");
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return operation;
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
