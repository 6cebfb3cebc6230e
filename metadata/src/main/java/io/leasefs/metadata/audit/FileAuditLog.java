package io.leasefs.metadata.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.protocol.wire.AuditPart;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReadAudit;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit log on a thread of its own, so that no edit waits for it. Administrative events have their own
 * files, so that the events of other tokens cannot cause their rotation.
 */
public final class FileAuditLog implements AuditLog, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(FileAuditLog.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String CLIENT_SERIES_NAME = "client";
    private static final long WRITE_INTERVAL_MILLIS = 1000;
    private static final long MAX_FILE_BYTES = 32 << 20;
    private static final int MAX_FILE_COUNT = 32;
    private static final long MAX_ARCHIVE_BYTES = 64 << 20;
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    /** Beyond {@link #MAX_QUEUED_BYTES}, no token can take more than half of what is left of this reserve. */
    private static final int RESERVED_QUEUE_BYTES = 32 << 20;

    private static final int EVENT_OVERHEAD_BYTES = 200;
    private static final int MAX_PART_BYTES = 256 << 10;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("audit").factory());
    private final Path directory;
    private final Path positionFile;
    private final AuditFiles adminFiles;
    private final AuditFiles clientFiles;
    private final LogPosition writtenPositionAtStart;
    private final Object2LongOpenHashMap<String> queuedBytesByToken = new Object2LongOpenHashMap<>();
    private List<AuditEvent> queuedEvents = new ArrayList<>();
    private long queuedBytes;
    private long droppedEventCount;
    private boolean isWriteScheduled;

    public FileAuditLog(Path directory) throws IOException {
        this(directory, MAX_FILE_BYTES, MAX_ARCHIVE_BYTES);
    }

    FileAuditLog(Path directory, long maxFileBytes, long maxArchiveBytes) throws IOException {
        this.directory = directory;
        positionFile = directory.resolve("position");
        adminFiles = new AuditFiles(directory, "admin", maxFileBytes, MAX_FILE_COUNT, Files::delete);
        clientFiles = new AuditFiles(
                directory,
                CLIENT_SERIES_NAME,
                maxFileBytes,
                MAX_FILE_COUNT,
                new AuditArchive(directory, maxArchiveBytes)::archiveFile);
        writtenPositionAtStart = readPosition(positionFile);
    }

    @Override
    public synchronized void recordEvent(AuditEvent event) {
        // A start replays the log. The last written entry may be incomplete, so it is written again.
        LogPosition position = event.position();
        if (executor.isShutdown()
                || (position != null
                        && position.getGeneration() == writtenPositionAtStart.getGeneration()
                        && position.getIndex() < writtenPositionAtStart.getIndex())) {
            return;
        }
        long limitBytes = event.isAdministrative()
                ? 2L * MAX_QUEUED_BYTES
                : MAX_QUEUED_BYTES + Math.max(0, RESERVED_QUEUE_BYTES - queuedBytesByToken.getLong(event.tokenName()));
        if (queuedBytes > limitBytes) {
            droppedEventCount++;
            return;
        }
        queuedEvents.add(event);
        chargeEvent(event);
        scheduleWrite();
    }

    private synchronized void chargeEvent(AuditEvent event) {
        long eventBytes = (long) event.request().getSerializedSize() + EVENT_OVERHEAD_BYTES;
        queuedBytes += eventBytes;
        queuedBytesByToken.addTo(event.tokenName(), eventBytes);
    }

    private synchronized void scheduleWrite() {
        if (!isWriteScheduled && !executor.isShutdown()) {
            isWriteScheduled = true;
            executor.schedule(this::writeEvents, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public CompletableFuture<Void> flushEvents() {
        return CompletableFuture.runAsync(this::writeEvents, executor).exceptionally(error -> {
            LOG.warn("The audit log in {} cannot be written", directory, error);
            return null;
        });
    }

    @Override
    public CompletableFuture<AuditPart> readPart(ReadAudit request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    writeEvents();
                    try {
                        return readLines(request);
                    } catch (IOException error) {
                        throw new UncheckedIOException(error);
                    }
                },
                executor);
    }

    /** Writes the queued events. */
    @Override
    public void close() {
        executor.close();
    }

    private void writeEvents() {
        List<AuditEvent> events;
        long droppedCount;
        synchronized (this) {
            events = queuedEvents;
            droppedCount = droppedEventCount;
            queuedEvents = new ArrayList<>();
            queuedBytes = 0;
            queuedBytesByToken.clear();
            droppedEventCount = 0;
            isWriteScheduled = false;
        }
        if (droppedCount > 0) {
            LOG.error(
                    "The audit log in {} lacks {} events, because its disk is too slow or fails",
                    directory,
                    droppedCount);
        }
        List<AuditEvent> unwrittenEvents = events;
        try {
            Files.createDirectories(directory);
            adminFiles.appendLines(formatEvents(Iterables.filter(events, AuditEvent::isAdministrative)));
            unwrittenEvents =
                    events.stream().filter(event -> !event.isAdministrative()).toList();
            clientFiles.appendLines(formatEvents(unwrittenEvents));
            unwrittenEvents = List.of();
            for (AuditEvent event : events.reversed()) {
                if (event.position() != null) {
                    Files.write(positionFile, event.position().toByteArray());
                    break;
                }
            }
        } catch (IOException error) {
            LOG.warn(
                    "The audit log in {} cannot be written, so its events stay queued: {}",
                    directory,
                    error.toString());
            synchronized (this) {
                queuedEvents.addAll(0, unwrittenEvents);
                unwrittenEvents.forEach(this::chargeEvent);
                scheduleWrite();
            }
        }
    }

    private static byte[] formatEvents(Iterable<AuditEvent> events) throws IOException {
        var lines = new ByteArrayOutputStream();
        try (JsonGenerator json = JSON.createGenerator(lines).setRootValueSeparator(null)) {
            for (AuditEvent event : events) {
                event.writeLine(json);
            }
        }
        return lines.toByteArray();
    }

    private AuditPart readLines(ReadAudit request) throws IOException {
        List<Path> files = AuditFiles.listFiles(directory, "");
        // The unread lines of a file that a rotation has removed are in the archive, whose name comes earlier.
        boolean isArchived = request.getFileName().startsWith(CLIENT_SERIES_NAME)
                && files.stream()
                        .noneMatch(file -> file.getFileName().toString().equals(request.getFileName()));
        String firstName = isArchived ? AuditArchive.PREFIX : request.getFileName();
        for (Path file : files) {
            String name = file.getFileName().toString();
            long offset = name.equals(request.getFileName()) ? Math.max(0, request.getOffset()) : 0;
            if (name.compareTo(firstName) < 0
                    || offset >= Files.size(file)
                    || Files.getLastModifiedTime(file).toMillis() < request.getSinceMillis()) {
                continue;
            }
            byte[] bytes;
            try (InputStream input = Files.newInputStream(file)) {
                input.skipNBytes(offset);
                bytes = input.readNBytes(MAX_PART_BYTES);
            }
            int lineBytes = Bytes.lastIndexOf(bytes, (byte) '\n') + 1;
            return AuditPart.newBuilder()
                    .setLines(ByteString.copyFrom(bytes, 0, lineBytes))
                    .setContinuation(request.toBuilder()
                            .setFileName(name)
                            .setOffset(offset + (lineBytes == 0 ? bytes.length : lineBytes)))
                    .build();
        }
        return AuditPart.getDefaultInstance();
    }

    /** A missing or torn file only causes repeated lines. */
    private static LogPosition readPosition(Path file) throws IOException {
        try {
            return LogPosition.parseFrom(Files.readAllBytes(file));
        } catch (NoSuchFileException | InvalidProtocolBufferException _) {
            return LogPosition.getDefaultInstance();
        }
    }
}
