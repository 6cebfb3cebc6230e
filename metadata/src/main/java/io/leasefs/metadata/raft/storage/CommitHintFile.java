package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index and term of a committed entry. The file is overwritten in place and never synced, so it may be missing, old, torn
 * or ahead of the log. That only delays the replay after a restart. One thread at a time may use it.
 */
public final class CommitHintFile {
    private static final Logger logger = LoggerFactory.getLogger(CommitHintFile.class);
    private static final int PAYLOAD_BYTES = 2 * Long.BYTES;

    private final Path file;
    private LogId hint = new LogId();

    CommitHintFile(Path file) {
        this.file = file;
        try {
            ByteBuffer payload = ByteBuffer.wrap(ChecksummedFiles.readChecksummedFile(file));
            if (payload.remaining() == PAYLOAD_BYTES) {
                hint = new LogId(payload.getLong(), payload.getLong());
            }
        } catch (IOException e) {
            logger.debug("Ignoring {}", file, e);
        }
    }

    /** Returns the last stored entry, or index 0. */
    public LogId getHint() {
        return hint;
    }

    public void storeHint(LogId committedId) {
        if (committedId.equals(hint)) {
            return;
        }
        hint = committedId;
        ByteBuffer payload =
                ByteBuffer.allocate(PAYLOAD_BYTES).putLong(hint.getIndex()).putLong(hint.getTerm());
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(ChecksummedFiles.addChecksum(payload.array())));
        } catch (IOException e) {
            logger.debug("Cannot write {}", file, e);
        }
    }
}
