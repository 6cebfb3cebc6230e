package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FileStatus;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.workload.RecordCodec.CorruptContentException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Random;

/** Inspects, reads and follows the current files. */
final class ReaderWorker {
    private static final int MIN_READ_BYTES = 50_000;
    private static final int MAX_READ_BYTES = 1_000_000;

    private final AsyncClient client;
    private final OperationRecorder recorder;
    private final Random random;

    ReaderWorker(AsyncClient client, OperationRecorder recorder, Random random) {
        this.client = client;
        this.recorder = recorder;
        this.random = random;
    }

    void inspectFile(String path) {
        if (random.nextInt(4) == 0) {
            recorder.recordCall(Request.forScope(OperationType.READ, path), () -> readFile(path));
            return;
        }
        recordStatus(path);
    }

    Response recordStatus(String path) {
        return recorder.recordCall(Request.forScope(OperationType.STAT_FILE, path), () -> {
            FileStatus status = waitForResult(client.getStatus(path));
            return Response.ofLength(status.length(), status.isOpen()).withEndUnproven(status.isEndUnproven());
        });
    }

    /** Reads the file up to the length that was visible when it was opened. */
    Response readFile(String path) throws IOException {
        return readRecords(path, waitForResult(client.openFile(path)));
    }

    void recordOutageRead(String path) {
        recorder.recordCall(
                Request.forScope(OperationType.OUTAGE_READ, path),
                () -> readRecords(path, waitForResult(client.openPrefix(path))));
    }

    private Response readRecords(String path, AsyncReader reader) throws IOException {
        long length = reader.getLength();
        RecordCodec codec = new RecordCodec(path);
        try (InputStream input = openStream(reader, false)) {
            while (codec.getOffset() < length) {
                if (!codec.decodeRecord(input)) {
                    break;
                }
            }
        }
        if (codec.getOffset() != length) {
            throw new CorruptContentException(
                    "the length is %d, but the records end at %d".formatted(length, codec.getOffset()));
        }
        return Response.ofSegments(codec.getSegments());
    }

    byte[] readBytes(String path) throws IOException {
        try (InputStream input = openStream(waitForResult(client.openFile(path)), false)) {
            return input.readAllBytes();
        }
    }

    /** Reads until the file is closed, and records what has arrived each time that it has caught up. */
    void followFile(String path) {
        recorder.recordCall(Request.forScope(OperationType.FOLLOW_TO_END, path), () -> {
            AsyncReader reader = waitForResult(client.openFile(path));
            RecordCodec codec = new RecordCodec(path);
            try (InputStream input = openStream(reader, true)) {
                long previousOffset;
                do {
                    previousOffset = codec.getOffset();
                    Response response = recorder.recordCall(Request.forScope(OperationType.FOLLOW, path), () -> {
                        while (codec.decodeRecord(input) && codec.getOffset() < reader.getLength()) {}
                        return Response.ofSegments(codec.getSegments());
                    });
                    if (response.outcome() != Outcome.OK) {
                        return response;
                    }
                } while (codec.getOffset() > previousOffset);
            }
            return Response.ofSegments(codec.getSegments());
        });
    }

    private InputStream openStream(AsyncReader reader, boolean isFollowing) {
        return new BufferedInputStream(
                new ReaderStream(reader, isFollowing), random.nextInt(MIN_READ_BYTES, MAX_READ_BYTES));
    }

    private static final class ReaderStream extends InputStream {
        private final AsyncReader reader;
        private final boolean isFollowing;
        private long position;

        ReaderStream(AsyncReader reader, boolean isFollowing) {
            this.reader = reader;
            this.isFollowing = isFollowing;
        }

        @Override
        public int read() throws IOException {
            byte[] value = new byte[1];
            return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            if (isFollowing && waitForResult(reader.waitForData(position)) <= position) {
                return -1;
            }
            int count = waitForResult(reader.read(position, ByteBuffer.wrap(buffer, offset, length)));
            position += Math.max(0, count);
            return count;
        }

        @Override
        public void close() {
            reader.close();
        }
    }
}
