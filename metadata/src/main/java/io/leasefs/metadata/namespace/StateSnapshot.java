package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.InodeRecord;
import io.leasefs.metadata.wire.SessionRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The logged state at one index, which any thread may read. Equal states give equal records in the same order. */
public record StateSnapshot(ImageHeader header, List<SessionRecord> sessions, Supplier<Stream<Inode>> inodes) {
    /** Returns a snapshot in which the given open files have other flush points. The map must not change afterwards. */
    public StateSnapshot withFlushPoints(Map<Long, Long> flushPointsByFileId) {
        return new StateSnapshot(
                header,
                sessions,
                () -> inodes.get()
                        .map(inode -> inode instanceof FileInode file && file.isOpen()
                                ? file.withContent(
                                        file.modificationTimeMillis(),
                                        flushPointsByFileId.getOrDefault(file.id(), file.flushPoint()),
                                        file.extents(),
                                        file.lease())
                                : inode));
    }

    public Stream<InodeRecord> encodeInodes() {
        return inodes.get().map(InodeCodec::encodeInode);
    }
}
