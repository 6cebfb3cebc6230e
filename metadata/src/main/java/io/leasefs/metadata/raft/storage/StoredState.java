package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.google.common.primitives.Ints;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.log.UnsupportedFormatException;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.RaftSettings;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.metadata.wire.ProbeResponse.Condition;
import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.input.TaggedInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's verified term, log and image, as the services that JRaft runs on.
 *
 * <p>State that fails verification is moved aside and replaced by an empty one, and state that cannot be read is kept. A
 * marker file makes an empty state count as incomplete, across restarts, until the member has caught up with its vote gate.
 */
public final class StoredState implements JRaftServiceFactory {
    private static final Logger logger = LoggerFactory.getLogger(StoredState.class);
    private static final String STATE_DIRECTORY = "raft";
    private static final String DAMAGED_DIRECTORY = "damaged";
    private static final String IMPORT_DIRECTORY = STATE_DIRECTORY + ".import" + DurableFiles.TEMPORARY_SUFFIX;
    private static final String MARKER_FILE = "incomplete";
    private static final String LOSS_FILE = "lost-entries";
    private static final String DIVERGENCE_FILE = "diverged";
    private static final String TERM_FILE = "term";
    private static final String COMMIT_HINT_FILE = "commit-hint";
    private static final String LOG_DIRECTORY = "log";
    private static final String IMAGE_DIRECTORY = "images";
    private static final Set<String> STATE_NAMES = Set.of(
            MARKER_FILE, LOSS_FILE, DIVERGENCE_FILE, TERM_FILE, COMMIT_HINT_FILE, LOG_DIRECTORY, IMAGE_DIRECTORY);

    private final Path directory;
    private final TermFile termFile;
    private final CommitHintFile commitHintFile;
    private final ImageStore imageStore;
    private final SegmentLog log;
    private final Optional<Path> latestSnapshot;
    private final boolean hasDamagedCopy;
    private @Nullable Runnable initialImageInstaller;
    private volatile boolean isIncomplete;
    private volatile boolean hasLostEntries;
    private volatile int generationAfterLoss;

    private StoredState(Path directory, MemberContext context, LogStateMachine stateMachine) throws IOException {
        this.directory = directory;
        hasDamagedCopy = DurableFiles.checkExistence(directory.resolveSibling(DAMAGED_DIRECTORY));
        isIncomplete = DurableFiles.checkExistence(directory.resolve(MARKER_FILE));
        hasLostEntries = DurableFiles.checkExistence(directory.resolve(LOSS_FILE));
        generationAfterLoss = hasLostEntries ? readGenerationAfterLoss(directory.resolve(LOSS_FILE)) : 0;
        if (DurableFiles.checkExistence(directory.resolve(DIVERGENCE_FILE))) {
            throw new DamagedStateException("it holds applied entries that the leader lacks");
        }
        termFile = new TermFile(directory.resolve(TERM_FILE), context.device(), context.onFatalError());
        commitHintFile = new CommitHintFile(directory.resolve(COMMIT_HINT_FILE));
        imageStore = new ImageStore(
                directory.resolve(IMAGE_DIRECTORY), RaftSettings.createRaftOptions(), context.imageVerifier());
        latestSnapshot = imageStore.findLatestSnapshot();
        long imageIndex = 0;
        if (latestSnapshot.isPresent()) {
            Path snapshot = latestSnapshot.get();
            imageIndex = imageStore.loadPosition(snapshot).getLastIncludedIndex();
            if (imageIndex != ImageStore.parseSnapshotIndex(snapshot)) {
                throw new DamagedStateException("%s holds the image of log index %d".formatted(snapshot, imageIndex));
            }
            initialImageInstaller = readImage(snapshot, stateMachine);
        }
        log = new SegmentLog(
                directory.resolve(LOG_DIRECTORY),
                context.limits().getSegmentSizeBytes(),
                context.device(),
                context.onFatalError());
        long firstIndex = log.getFirstLogIndex();
        if (firstIndex > imageIndex + 1) {
            log.shutdown();
            throw new DamagedStateException(
                    "the log starts at index %d, but the image ends at index %d".formatted(firstIndex, imageIndex));
        }
    }

    private static Runnable readImage(Path snapshot, LogStateMachine stateMachine) throws IOException {
        try (var input = new TaggedInputStream(ImageStore.openImage(snapshot))) {
            try {
                return stateMachine.readImage(input);
            } catch (UnsupportedFormatException e) {
                throw e;
            } catch (IOException e) {
                input.throwIfCauseOf(e);
                throw new DamagedStateException("%s is invalid: %s".formatted(snapshot, e.getMessage()), e);
            }
        }
    }

    /** Opens the state in the member's data directory. Only a member without peers refuses damaged state. */
    public static StoredState openState(MemberContext context, LogStateMachine stateMachine) throws IOException {
        Path directory = context.dataDirectory().resolve(STATE_DIRECTORY);
        if (!DurableFiles.checkExistence(directory)) {
            createEmptyState(directory);
        }
        StoredState state;
        try {
            state = new StoredState(directory, context, stateMachine);
        } catch (UnsupportedFormatException e) {
            throw new IOException(
                    "cannot load %s: %s. Run the release that wrote it.".formatted(directory, e.getMessage()), e);
        } catch (DamagedStateException | NoSuchFileException e) {
            if (context.getPeerAddresses().isEmpty()) {
                throw new IOException(
                        "%s is damaged, and there is no other member to refill it: %s".formatted(directory, e), e);
            }
            logger.error("Replacing the damaged state in {} with an empty one: {}", directory, e.toString());
            quarantineState(directory);
            createEmptyState(directory);
            state = new StoredState(directory, context, stateMachine);
        } catch (IOException e) {
            // Such a cause may be temporary and affect every member, so the state stays in place.
            throw new IOException("cannot load %s, which is kept: %s".formatted(directory, e), e);
        }
        if (state.latestSnapshot.isPresent()) {
            Path snapshot = state.latestSnapshot.get();
            long imageSizeBytes = Files.size(snapshot.resolve(ImageStore.IMAGE_FILE));
            state.log.finishPurge(
                    ImageStore.parseSnapshotIndex(snapshot),
                    context.limits().scaleToImage(imageSizeBytes).imageThresholdBytes());
        }
        return state;
    }

    /** Keeps one damaged copy. A partial refill never replaces the complete copy that preceded it. */
    private static void quarantineState(Path directory) throws IOException {
        Path damagedDirectory = directory.resolveSibling(DAMAGED_DIRECTORY);
        if (DurableFiles.checkExistence(damagedDirectory) && !holdsOnlyState(damagedDirectory)) {
            renameToUnusedName(damagedDirectory);
        }
        if (DurableFiles.checkExistence(directory.resolve(MARKER_FILE))
                && DurableFiles.checkExistence(damagedDirectory)) {
            DurableFiles.deletePath(getTemporaryDirectory(directory));
            DurableFiles.renamePath(directory, getTemporaryDirectory(directory));
        } else {
            DurableFiles.deletePath(damagedDirectory);
            DurableFiles.renamePath(directory, damagedDirectory);
        }
    }

    private static boolean holdsOnlyState(Path directory) throws IOException {
        return Files.isDirectory(directory)
                && DurableFiles.listDirectory(directory).stream()
                        .map(path -> path.getFileName().toString().replace(DurableFiles.TEMPORARY_SUFFIX, ""))
                        .allMatch(STATE_NAMES::contains);
    }

    private static void renameToUnusedName(Path path) throws IOException {
        Path target = path;
        for (int number = 1; DurableFiles.checkExistence(target); number++) {
            target = path.resolveSibling(path.getFileName() + "." + number);
        }
        logger.warn("Renaming {} to {}, because it holds files that the server has not written", path, target);
        DurableFiles.renamePath(path, target);
    }

    private static void createEmptyState(Path directory) throws IOException {
        Path temporaryDirectory = getTemporaryDirectory(directory);
        DurableFiles.deletePath(temporaryDirectory);
        Files.createDirectories(temporaryDirectory.resolve(LOG_DIRECTORY));
        Files.createDirectory(temporaryDirectory.resolve(IMAGE_DIRECTORY));
        Files.createFile(temporaryDirectory.resolve(MARKER_FILE));
        TermFile.writeFile(temporaryDirectory.resolve(TERM_FILE), 0, PeerId.emptyPeer());
        DurableFiles.renamePath(temporaryDirectory, directory);
    }

    /** Creates a complete state that consists of one image. Refuses a data directory that has a state. */
    public static void createStateFromImage(Path dataDirectory, SnapshotMeta position, FrozenImage image)
            throws IOException {
        Path directory = dataDirectory.resolve(STATE_DIRECTORY);
        if (DurableFiles.checkExistence(directory)) {
            throw new IOException("data directory %s already holds metadata".formatted(dataDirectory));
        }
        Path importDirectory = dataDirectory.resolve(IMPORT_DIRECTORY);
        DurableFiles.deletePath(importDirectory);
        createEmptyState(importDirectory);
        ImageStore.createSnapshot(importDirectory.resolve(IMAGE_DIRECTORY), position, image);
        TermFile.writeFile(importDirectory.resolve(TERM_FILE), position.getLastIncludedTerm(), PeerId.emptyPeer());
        DurableFiles.deletePath(importDirectory.resolve(MARKER_FILE));
        DurableFiles.renamePath(importDirectory, directory);
    }

    private static Path getTemporaryDirectory(Path directory) {
        return directory.resolveSibling(STATE_DIRECTORY + DurableFiles.TEMPORARY_SUFFIX);
    }

    /** Returns how far this state can be trusted before the vote gate opens. */
    public Condition getCondition() {
        if (!isIncomplete) {
            return Condition.UNVERIFIED;
        }
        boolean isBlank = termFile.getTerm() == 0 && !hasDamagedCopy;
        return isBlank ? Condition.BLANK : Condition.INCOMPLETE;
    }

    public boolean isIncomplete() {
        return isIncomplete;
    }

    public void markComplete() throws IOException {
        DurableFiles.deletePath(directory.resolve(MARKER_FILE));
        isIncomplete = false;
    }

    /** Makes the next start treat this state as damaged. */
    public void markDiverged() throws IOException {
        DurableFiles.replaceFile(directory.resolve(DIVERGENCE_FILE), new byte[0]);
    }

    /** Returns whether a leader of this log has found that it lacks committed entries. */
    public boolean hasLostEntries() {
        return hasLostEntries;
    }

    /** Returns the generation that accepting the loss reaches at least, or 0 if that is unknown. */
    public int getGenerationAfterLoss() {
        return generationAfterLoss;
    }

    /** Keeps a leader's finding with the log that it concerns. It blocks only if the finding has changed. */
    public void recordLogState(LogState logState, int newGenerationAfterLoss) {
        if (logState == LogState.INTACT && hasLostEntries) {
            storeLoss(false, 0);
        } else if (logState == LogState.LOST_ENTRIES
                && (!hasLostEntries || newGenerationAfterLoss > generationAfterLoss)) {
            storeLoss(true, newGenerationAfterLoss);
        }
    }

    private synchronized void storeLoss(boolean isLost, int newGenerationAfterLoss) {
        generationAfterLoss = isLost ? Math.max(generationAfterLoss, newGenerationAfterLoss) : 0;
        hasLostEntries = isLost;
        try {
            if (isLost) {
                ChecksummedFiles.writeChecksummedFile(
                        directory.resolve(LOSS_FILE), Ints.toByteArray(generationAfterLoss));
            } else {
                DurableFiles.deletePath(directory.resolve(LOSS_FILE));
            }
        } catch (IOException e) {
            logger.warn("Cannot update {}: {}", directory.resolve(LOSS_FILE), e.toString());
        }
    }

    /** An empty or damaged marker still counts, without a generation. */
    private static int readGenerationAfterLoss(Path file) throws IOException {
        try {
            byte[] bytes = ChecksummedFiles.readChecksummedFile(file);
            return bytes.length == Integer.BYTES ? Ints.fromByteArray(bytes) : 0;
        } catch (DamagedStateException _) {
            return 0;
        }
    }

    /** Returns, once, the action that installs the image that was read at the start. */
    public synchronized @Nullable Runnable takeInitialImageInstaller() {
        Runnable installer = initialImageInstaller;
        initialImageInstaller = null;
        return installer;
    }

    public long getTerm() {
        return termFile.getTerm();
    }

    public TermFile getTermFile() {
        return termFile;
    }

    public CommitHintFile getCommitHintFile() {
        return commitHintFile;
    }

    /** Returns the last index that the log or the image has durably. */
    public long getSyncedIndex() {
        return Math.max(getLog().getLastLogIndex(), getImageStore().getLastSnapshotIndex());
    }

    public SegmentLog getLog() {
        return log;
    }

    public ImageStore getImageStore() {
        return imageStore;
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
        return log;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
        return imageStore;
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
        return termFile;
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
        return LogEntryV2CodecFactory.getInstance();
    }
}
