package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.chunkserver.store.journal.JournalExtent;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The extents of one replica that its file does not hold durably. They take precedence over the file's bytes. The store's loop changes
 * them, and any thread reads.
 */
final class JournalTail {
    private final Journal journal;
    private final ReplicaFile file;
    private final ArrayList<JournalExtent> extents;

    /** Counts the removals, after which the journal may reuse an extent's space. */
    private volatile int removalCount;

    JournalTail(Journal journal, ReplicaFile file, List<JournalExtent> extents) {
        this.journal = journal;
        this.file = file;
        this.extents = new ArrayList<>(extents);
    }

    synchronized void addExtent(JournalExtent extent) {
        extents.add(extent);
    }

    /** Removes the extents that end at or below {@code position}. */
    synchronized void removeExtents(long position) {
        extents.subList(0, findIndex(position)).clear();
        extents.trimToSize();
        removalCount++;
    }

    synchronized @Nullable JournalExtent findFirstExtent() {
        return extents.isEmpty() ? null : extents.getFirst();
    }

    /** Returns 0 if there is no extent. */
    synchronized long getEndPosition() {
        return extents.isEmpty() ? 0 : extents.getLast().getEndPosition();
    }

    /** Returns the extents that overlap the range. */
    synchronized List<JournalExtent> listExtents(long position, long endPosition) {
        int startIndex = findIndex(position);
        int endIndex = startIndex;
        while (endIndex < extents.size() && extents.get(endIndex).position() < endPosition) {
            endIndex++;
        }
        return List.copyOf(extents.subList(startIndex, endIndex));
    }

    /** Returns the first extent that ends above {@code position}, and those that continue it, up to about {@code limitBytes}. */
    synchronized List<JournalExtent> listGaplessExtents(long position, long limitBytes) {
        int startIndex = findIndex(position);
        int endIndex = Math.min(startIndex + 1, extents.size());
        while (endIndex < extents.size()
                && extents.get(endIndex).position() == extents.get(endIndex - 1).getEndPosition()
                && extents.get(endIndex).position()
                                - Math.max(position, extents.get(startIndex).position())
                        < limitBytes) {
            endIndex++;
        }
        return List.copyOf(extents.subList(startIndex, endIndex));
    }

    /** Returns the replica's bytes. It opens the file only for those that no extent has. */
    ReadableFile openBytes() {
        return new MergedFile();
    }

    /** Returns the index of the first extent that ends above {@code position}. */
    private int findIndex(long position) {
        int index = extents.size();
        while (index > 0 && extents.get(index - 1).getEndPosition() > position) {
            index--;
        }
        return index;
    }

    private final class MergedFile implements ReadableFile {
        private @Nullable DiskFile openFile;

        /** The extents come first, because one that is removed meanwhile is in the file. */
        @Override
        public long getSize() throws IOException {
            long endPosition = getEndPosition();
            try {
                return Math.max(endPosition, file.isCreated() ? getFile().getSize() : 0);
            } catch (NoSuchFileException e) {
                if (endPosition == 0) {
                    throw e;
                }
                return endPosition;
            }
        }

        @Override
        public void readBytes(ByteBuffer target, long position) throws IOException {
            int startIndex = target.position();
            int startRemovalCount;
            do {
                startRemovalCount = removalCount;
                readOnce(target.position(startIndex), position);
            } while (startRemovalCount != removalCount);
        }

        @Override
        public void close() throws IOException {
            if (openFile != null) {
                openFile.close();
            }
        }

        private void readOnce(ByteBuffer target, long position) throws IOException {
            long basePosition = position - target.position();
            long endPosition = position + target.remaining();
            long tailEndPosition = getEndPosition();
            for (JournalExtent extent : listExtents(position, endPosition)) {
                readFile(target, basePosition, extent.position(), true);
                long startPosition = basePosition + target.position();
                int length = (int) (Math.min(endPosition, extent.getEndPosition()) - startPosition);
                journal.readBytes(
                        target.slice(target.position(), length), extent.address() + startPosition - extent.position());
                target.position(target.position() + length);
            }
            readFile(target, basePosition, endPosition, endPosition <= tailEndPosition);
        }

        /** Advances {@code target} to {@code endPosition}. If {@code fillsGap}, zeros replace what a lost record has left unwritten. */
        private void readFile(ByteBuffer target, long basePosition, long endPosition, boolean fillsGap)
                throws IOException {
            long position = basePosition + target.position();
            if (position >= endPosition) {
                return;
            }
            ByteBuffer part = target.slice(target.position(), (int) (endPosition - position));
            if (file.isCreated()) {
                getFile().readBytes(part, position);
            }
            while (fillsGap && part.hasRemaining()) {
                part.put((byte) 0);
            }
            target.position(target.position() + part.position());
        }

        private DiskFile getFile() throws IOException {
            if (openFile == null) {
                openFile = file.openFile();
            }
            return openFile;
        }
    }
}
