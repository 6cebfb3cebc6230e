package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.InodeRecord;
import io.leasefs.metadata.wire.SessionRecord;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The logged state at one index, which any thread may read. Equal states give equal records in the same order. */
public record StateSnapshot(ImageHeader header, List<SessionRecord> sessions, Supplier<Stream<Inode>> inodes) {
    public Stream<InodeRecord> encodeInodes() {
        return inodes.get().map(InodeCodec::encodeInode);
    }
}
