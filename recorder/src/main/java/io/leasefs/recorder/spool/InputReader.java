package io.leasefs.recorder.spool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import io.leasefs.recorder.runtime.RecorderLoop;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves the input to a {@link Spool}, so that neither SIGKILL nor a full disk loses a byte. It first copies a block without
 * consuming it. From a pipe, one system call then stores and consumes the block. Otherwise these are two steps, and a marker
 * file tells a recorder that restarts between them to skip the block.
 */
public final class InputReader {
    static final String MARKER_NAME = "unconsumed";

    private static final int RETRY_DELAY_MILLIS = 100;
    private static final int STALL_MILLIS = 1000;
    private static final int MAX_WATCHED_IDLE_MILLIS = 10_000;

    private enum State {
        READABLE,
        WAITING,
        ENDED
    }

    private final RecorderLoop loop;
    private final Spool spool;
    private final InputSource input;
    private final boolean isContinuable;

    /** Its remaining bytes are peeked, but not stored. */
    private final ByteBuffer block =
            ByteBuffer.allocateDirect(Spool.MAX_APPEND_BYTES).limit(0);

    private State state = State.READABLE;
    private boolean mayHaveMarker;
    private boolean hasRestoredMarker;
    private long retryMillis;
    private long lastBlockMillis;
    private long lastStepMillis = -STALL_MILLIS;
    private long stallEndMillis = -STALL_MILLIS;

    /** A stall lasts until the input is empty, and is recorded again at this time. */
    private long nextStallMillis = Long.MAX_VALUE;

    private @Nullable IOException readError;

    public InputReader(RecorderLoop loop, Spool spool, InputSource input) throws IOException {
        this.loop = loop;
        this.spool = spool;
        this.input = input;
        isContinuable = input.getIdentity().isPresent();
        mayHaveMarker = spool.getStorage().listFiles().contains(MARKER_NAME);
        hasRestoredMarker = mayHaveMarker;
    }

    /** Returns whether the input has ended or failed. */
    public boolean hasEnded() {
        return state == State.ENDED;
    }

    public Optional<IOException> getReadError() {
        return Optional.ofNullable(readError);
    }

    /** Returns whether stopping now would lose or repeat a block: one has left the input unstored, or is stored unconsumed. */
    public boolean hasUnfinishedBlock() {
        return isContinuable ? hasRestoredMarker : block.hasRemaining();
    }

    /** Stores the next block of the input if there is one, and returns whether it did. */
    public boolean tryStoreBlock() {
        if (!spool.isInputRegistered() || !loop.checkDeadline(retryMillis)) {
            return false;
        }
        // A pause of the process after this line delays no frame of the block, and one before it counts as a stall.
        long arrivalMillis = loop.getWallClockMillis();
        detectStall();
        if (!(block.hasRemaining() || peekBlock())) {
            return false;
        }
        try {
            long nowMillis = loop.getNowMillis();
            if (nowMillis < stallEndMillis + STALL_MILLIS || nowMillis >= nextStallMillis) {
                spool.addReceiverStall();
                stallEndMillis = -STALL_MILLIS;
                nextStallMillis = input.isRegularFile() ? Long.MAX_VALUE : nowMillis + STALL_MILLIS / 2;
            }
            storeBlock(arrivalMillis);
            lastBlockMillis = loop.getNowMillis();
            return true;
        } catch (IOException error) {
            spool.handleWriteFailure(error);
            retryMillis = loop.getNowMillis() + RETRY_DELAY_MILLIS;
            loop.requestStep();
            if (isContinuable) {
                block.limit(0);
            }
            return false;
        }
    }

    /** Stores up to {@code maxBlockCount} blocks that have arrived, but whose notification has not. No read may follow. */
    public void storeUnnotifiedBlocks(int maxBlockCount) {
        if (state != State.WAITING) {
            return;
        }
        state = State.READABLE;
        int blockCount = 0;
        while (blockCount < maxBlockCount && tryStoreBlock()) {
            blockCount++;
        }
    }

    /** Returns the offset of a block that may be stored, but not consumed. */
    static Optional<Long> readMarker(SpoolStorage storage) throws IOException {
        return Optional.ofNullable(
                Longs.tryParse(US_ASCII.decode(storage.readFile(MARKER_NAME)).toString()));
    }

    /** Steps run at least twice per {@link #STALL_MILLIS}, unless the process is paused or the spool is full. */
    private void detectStall() {
        long nowMillis = loop.getNowMillis();
        if (nowMillis - lastStepMillis >= STALL_MILLIS && lastStepMillis - lastBlockMillis < MAX_WATCHED_IDLE_MILLIS) {
            stallEndMillis = nowMillis;
        }
        lastStepMillis = nowMillis;
        if (state != State.ENDED && nowMillis - lastBlockMillis < MAX_WATCHED_IDLE_MILLIS) {
            loop.checkDeadline(nowMillis + STALL_MILLIS / 2);
        }
    }

    private boolean peekBlock() {
        if (state != State.READABLE) {
            return false;
        }
        int byteCount = -1;
        try {
            byteCount = input.peekBytes(block.clear());
        } catch (IOException error) {
            readError = error;
        }
        hasRestoredMarker = false;
        block.position(0).limit(Math.max(0, byteCount));
        if (byteCount == InputSource.GAP) {
            spool.addInputGap();
            loop.requestStep();
        } else if (byteCount < 0) {
            state = State.ENDED;
        } else if (byteCount == 0) {
            state = State.WAITING;
            nextStallMillis = Long.MAX_VALUE;
            input.notifyWhenReadable(() -> loop.submitTask(() -> state = State.READABLE));
        }
        return byteCount > 0;
    }

    private void storeBlock(long arrivalMillis) throws IOException {
        int storedCount = isContinuable && mayHaveMarker ? countStoredBytes() : 0;
        if (storedCount == 0) {
            deleteMarker();
        }
        if (storedCount > 0) {
            block.limit(storedCount);
        } else if (!isContinuable) {
            spool.appendBlock(block, arrivalMillis, null);
        } else {
            long offset = spool.getEndOffset();
            spool.appendBlock(
                    block, arrivalMillis, (file, position) -> input.moveBytes(file, position, block.remaining()));
            if (spool.getEndOffset() > offset) {
                block.limit(0);
                return;
            }
            mayHaveMarker = true;
            spool.getStorage().writeFile(MARKER_NAME, 0, US_ASCII.encode(Long.toString(offset)));
            spool.appendBlock(block, arrivalMillis, null);
        }
        input.consumeBytes(block);
        block.limit(0);
        deleteMarker();
    }

    private void deleteMarker() throws IOException {
        if (mayHaveMarker) {
            spool.getStorage().deleteFile(MARKER_NAME);
            mayHaveMarker = false;
        }
    }

    /** Returns the length of the prefix of {@code block} that an earlier process has stored without consuming it. */
    private int countStoredBytes() throws IOException {
        long offset = readMarker(spool.getStorage()).orElse(spool.getEndOffset());
        long byteCount = spool.getEndOffset() - offset;
        if (byteCount <= 0 || byteCount > block.remaining() || spool.findGap(offset + 1) != null) {
            return 0;
        }
        ByteBuffer storedBytes = ByteBuffer.allocate((int) byteCount);
        try {
            spool.readBytes(offset, storedBytes);
        } catch (EOFException _) {
            // The block is uploaded and deleted. Without a comparison, repeating it is safer than skipping input.
            return 0;
        }
        return storedBytes.flip().equals(block.slice(0, (int) byteCount)) ? (int) byteCount : 0;
    }
}
