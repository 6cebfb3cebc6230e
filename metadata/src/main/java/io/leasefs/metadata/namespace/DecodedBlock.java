package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ImageBlock;
import io.leasefs.metadata.wire.SessionRecord;
import java.util.List;

/** The records of one image block, ready for {@link MetadataState#loadBlock}. */
public record DecodedBlock(List<SessionRecord> sessions, List<Inode> inodes) {
    /** Decodes a block, on any thread. */
    public static DecodedBlock decodeBlock(ImageBlock block) {
        return new DecodedBlock(
                block.getSessionsList(),
                block.getInodesList().stream().map(InodeCodec::decodeInode).toList());
    }
}
