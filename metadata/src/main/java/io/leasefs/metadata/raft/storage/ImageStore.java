package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.common.primitives.Longs;
import com.google.protobuf.TextFormat;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.ImageVerifier;
import io.leasefs.metadata.raft.jraft.JoinableCopier;
import io.leasefs.metadata.raft.jraft.VerifiedSnapshotStorage;
import io.leasefs.protocol.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JRaft's snapshot storage, with the guarantee that a snapshot is synced and verified before it replaces the last.
 *
 * <p>A snapshot is a directory with the image, and with a checksummed copy of its log position and membership.
 * JRaft's own copy of those has no checksum, so it is neither written nor read.
 */
public final class ImageStore extends VerifiedSnapshotStorage {
    public static final String IMAGE_FILE = "image";
    private static final String POSITION_FILE = "position";
    private static final String TEMPORARY_DIRECTORY = "temp";
    private static final int BUFFER_BYTES = 1 << 18;
    // Syncing in steps keeps the dirty pages of an image from delaying a sync of the log.
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;
    private static final Logger logger = LoggerFactory.getLogger(ImageStore.class);

    private final Path directory;
    private final RaftOptions raftOptions;
    private final ImageVerifier verifier;
    private long initialIndex;
    private volatile boolean isDownloadStored;
    private volatile @Nullable IOException downloadSyncFailure;

    public ImageStore(Path directory, RaftOptions raftOptions, ImageVerifier verifier) {
        super(directory, directory.resolve(TEMPORARY_DIRECTORY), List.of(IMAGE_FILE, POSITION_FILE), raftOptions);
        this.directory = directory;
        this.raftOptions = raftOptions;
        this.verifier = verifier;
    }

    /** Returns the directory of the newest snapshot. */
    public Optional<Path> findLatestSnapshot() throws IOException {
        return DurableFiles.listDirectory(directory).stream()
                .filter(path -> parseSnapshotIndex(path) > 0)
                .max(Comparator.comparingLong(ImageStore::parseSnapshotIndex));
    }

    /** Returns the verified log position and membership of {@code snapshot}. */
    public static SnapshotMeta readPosition(Path snapshot) throws IOException {
        return SnapshotMeta.parseFrom(ChecksummedFiles.readChecksummedFile(snapshot.resolve(POSITION_FILE)));
    }

    public static long parseSnapshotIndex(Path snapshot) {
        String name = snapshot.getFileName().toString();
        Long index = name.startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX)
                ? Longs.tryParse(name.substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()))
                : null;
        return index == null ? 0 : index;
    }

    public static InputStream openImage(Path snapshot) throws IOException {
        return new BufferedInputStream(Files.newInputStream(snapshot.resolve(IMAGE_FILE)), BUFFER_BYTES);
    }

    /** Returns the verified position of the snapshot that is the current one at a start. */
    public SnapshotMeta loadPosition(Path snapshot) throws IOException {
        SnapshotMeta position = readPosition(snapshot);
        recordPosition(position);
        initialIndex = position.getLastIncludedIndex();
        return position;
    }

    /** JRaft lists the directory again, and takes a failure for no snapshot. It must find the one that was read. */
    @Override
    public boolean init(Void options) {
        if (!super.init(null)) {
            return false;
        }
        if (getLastSnapshotIndex() != initialIndex) {
            logger.error(
                    "The newest image in {} had log index {}, and a second listing shows {}. Check the disk, and start again",
                    directory,
                    initialIndex,
                    getLastSnapshotIndex());
            return false;
        }
        return true;
    }

    /** Writes, syncs and verifies the files of a new snapshot. */
    public void writeSnapshot(SnapshotWriter writer, FrozenImage image) throws IOException {
        Path snapshot = createTemporaryDirectory();
        writeSnapshotFiles(snapshot, writer.getCurrentMeta(), image);
        verifySnapshot(snapshot);
    }

    private Path createTemporaryDirectory() throws IOException {
        Path snapshot = directory.resolve(TEMPORARY_DIRECTORY);
        DurableFiles.deletePath(snapshot);
        return Files.createDirectory(snapshot);
    }

    /** Writes a snapshot into an image directory that is not in use. */
    public static void createSnapshot(Path directory, SnapshotMeta position, FrozenImage image) throws IOException {
        Path snapshot = Files.createDirectory(
                directory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + position.getLastIncludedIndex()));
        writeSnapshotFiles(snapshot, position, image);
        DurableFiles.syncParent(snapshot);
    }

    private static void writeSnapshotFiles(Path snapshot, SnapshotMeta position, FrozenImage image) throws IOException {
        try (var output =
                new BufferedOutputStream(new SyncingOutputStream(snapshot.resolve(IMAGE_FILE)), BUFFER_BYTES)) {
            image.writeImage(output);
        }
        ChecksummedFiles.writeChecksummedFile(snapshot.resolve(POSITION_FILE), position.toByteArray());
    }

    /** Verifies the current snapshot, if there is one. */
    public void verifyCurrentSnapshot() throws IOException {
        try (SnapshotReader reader = open()) {
            if (reader != null) {
                verifySnapshot(Path.of(reader.getPath()));
            }
        }
    }

    private void verifySnapshot(Path snapshot) throws IOException {
        readPosition(snapshot);
        try (InputStream input = openImage(snapshot)) {
            verifier.verifyImage(input);
        }
    }

    /** Creates the writer of a local snapshot. It does no I/O, because JRaft would stop the member after a failure. */
    @Override
    public SnapshotWriter create() {
        return new ImageWriter();
    }

    /** Creates the writer of a downloaded snapshot. */
    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
        try {
            createTemporaryDirectory();
            return new DownloadWriter();
        } catch (IOException e) {
            logger.error("Cannot store a download", e);
            return null;
        }
    }

    @Override
    public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        isDownloadStored = false;
        downloadSyncFailure = null;
        var copier = new JoinableCopier(options.getGroupId()) {
            // JRaft ignores a failure to store a download, and would load the old snapshot under the new index.
            @Override
            public @Nullable SnapshotReader getReader() {
                SnapshotReader reader = super.getReader();
                if (isDownloadStored) {
                    return reader;
                }
                IOUtils.closeQuietly(reader);
                return null;
            }
        };
        copier.setStorage(this);
        copier.setSnapshotThrottle(new DownloadSyncer());
        if (!copier.init(uri, options)) {
            return null;
        }
        copier.start();
        return copier;
    }

    /** Syncs a download in steps, where JRaft would sync all of it at the end. JRaft calls it before each request. */
    private final class DownloadSyncer implements SnapshotThrottle {
        private long unsyncedBytes;

        @Override
        public long throttledByThroughput(long requestedBytes) {
            Path image = directory.resolve(TEMPORARY_DIRECTORY).resolve(IMAGE_FILE);
            unsyncedBytes += requestedBytes;
            if (unsyncedBytes >= SYNC_INTERVAL_BYTES && Files.exists(image)) {
                unsyncedBytes = 0;
                try {
                    DurableFiles.syncPath(image);
                } catch (IOException e) {
                    downloadSyncFailure = e;
                }
            }
            return requestedBytes;
        }
    }

    /** Stores no file table. */
    private class ImageWriter extends LocalSnapshotWriter {
        SnapshotMeta position = SnapshotMeta.getDefaultInstance();

        ImageWriter() {
            super(directory.resolve(TEMPORARY_DIRECTORY).toString(), ImageStore.this, raftOptions);
        }

        @Override
        public boolean saveMeta(SnapshotMeta announcedPosition) {
            position = announcedPosition;
            return super.saveMeta(announcedPosition);
        }

        @Override
        public boolean sync() {
            return true;
        }

        @Override
        public void close(boolean keepDataOnError) throws IOException {
            if (isOk() && getSnapshotIndex() != getLastSnapshotIndex()) {
                recordPosition(position);
            }
            super.close(keepDataOnError);
        }
    }

    private final class DownloadWriter extends ImageWriter {
        @Override
        public void close(boolean keepDataOnError) throws IOException {
            if (isOk()) {
                try {
                    checkDownload(Path.of(getPath()));
                } catch (IOException e) {
                    logger.warn("Discarding a downloaded image: {}", e.toString());
                    setError(RaftError.EINVAL, "invalid download");
                }
            }
            super.close(keepDataOnError);
            isDownloadStored = isOk() && getLastSnapshotIndex() == getSnapshotIndex();
        }

        private void checkDownload(Path snapshot) throws IOException {
            // The kernel reports a failed write-back to a new descriptor only once.
            IOException syncFailure = downloadSyncFailure;
            if (syncFailure != null) {
                throw syncFailure;
            }
            DurableFiles.syncPath(snapshot.resolve(IMAGE_FILE));
            DurableFiles.syncPath(snapshot.resolve(POSITION_FILE));
            DurableFiles.syncPath(snapshot);
            verifySnapshot(snapshot);
            // A leader of a release before 0.3.0 announces what it has read from its file table.
            if (!readPosition(snapshot).equals(position)) {
                throw new IOException("the image does not have the announced term, index and members: "
                        + TextFormat.printer().emittingSingleLine(true).printToString(position));
            }
        }
    }

    private static final class SyncingOutputStream extends FileOutputStream {
        private long unsyncedBytes;
        private boolean isClosed;

        SyncingOutputStream(Path file) throws IOException {
            super(file.toFile());
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            super.write(bytes, offset, length);
            unsyncedBytes += length;
            if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
                getFD().sync();
                unsyncedBytes = 0;
            }
        }

        @Override
        public void close() throws IOException {
            if (isClosed) {
                return;
            }
            isClosed = true;
            try {
                getFD().sync();
            } finally {
                super.close();
            }
        }
    }
}
