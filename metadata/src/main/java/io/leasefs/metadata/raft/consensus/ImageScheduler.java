package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.LogLimits;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.storage.ImageStore;
import io.leasefs.metadata.raft.storage.ObsoleteFile;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a member writes an image, writes it on a background thread, and tracks the log that follows it. */
final class ImageScheduler implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(ImageScheduler.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After a load the processors are needed for the replay and the reports, which take 20 s per GB of image. */
    private static final long DELAY_NANOS_PER_LOADED_BYTE = 20;

    private final LogLimits limits;
    private final ImageStore store;
    private final ExecutorService imageThread;
    // Applied entries that the last stored image does not cover.
    private long backlogBytes;
    private long backlogEntryCount;
    private long imageIndex;
    private long imageSizeBytes;
    private long retryNanos = System.nanoTime();
    private long requestedImageIndex;
    private boolean isSaving;
    private boolean isVerifying;
    private boolean isStoredImageDamaged;
    private String lastFailure = "";

    ImageScheduler(MemberContext context, ImageStore store) {
        this.store = store;
        limits = context.limits();
        imageThread = Executors.newSingleThreadExecutor(context.createThreadFactory("raft-image"));
    }

    synchronized void recordEntries(long entryCount, long sizeBytes) {
        backlogEntryCount += entryCount;
        backlogBytes += sizeBytes;
    }

    synchronized void recordLoadedImage(long index, long sizeBytes) {
        imageIndex = index;
        retryNanos = System.nanoTime() + sizeBytes * DELAY_NANOS_PER_LOADED_BYTE;
        backlogEntryCount = 0;
        backlogBytes = 0;
        imageSizeBytes = sizeBytes;
        isStoredImageDamaged = false;
        lastFailure = "";
    }

    /** Returns the limits for the size of the current image. */
    synchronized LogLimits getLimits() {
        return limits.scaleToImage(imageSizeBytes);
    }

    synchronized long getBacklogBytes() {
        return backlogBytes;
    }

    synchronized long getImageSizeBytes() {
        return imageSizeBytes;
    }

    synchronized void describeImage(MetadataServerStatus.Builder status) {
        status.setImageIndex(imageIndex).setImageBytes(imageSizeBytes).setIsWritingImage(isSaving);
    }

    /** Returns why the last image failed, or the empty string. */
    synchronized String getLastFailure() {
        return lastFailure;
    }

    /** Makes an image due until one covers {@code index}. */
    synchronized void requestImage(long index) {
        requestedImageIndex = index;
    }

    synchronized boolean isRequestedImageStored() {
        return imageIndex >= requestedImageIndex;
    }

    /** Starts an image if one is due. It may wait for JRaft's locks. */
    void startImageIfDue(Node node) {
        boolean needsNewIndex;
        synchronized (this) {
            boolean isDue = isStoredImageDamaged
                    || imageIndex < requestedImageIndex
                    || backlogBytes >= getLimits().imageThresholdBytes()
                    || backlogEntryCount >= getLimits().imageThresholdEntryCount();
            if (!isDue || isSaving || System.nanoTime() - retryNanos < 0) {
                return;
            }
            needsNewIndex = backlogEntryCount == 0 && node.isLeader(false);
            isSaving = !needsNewIndex;
        }
        if (needsNewIndex) {
            // JRaft takes no second snapshot at the index of the first.
            StateMachineBridge.appendEmptyEntry(node);
        } else {
            ObsoleteFile previousImage = openStoredImage();
            long previousIndex = store.getLastSnapshotIndex();
            // JRaft also reports success if it saved nothing, because no entry follows the stored image.
            node.snapshot(status ->
                    finishSaving(previousImage, status.isOk() && store.getLastSnapshotIndex() != previousIndex));
        }
    }

    private @Nullable ObsoleteFile openStoredImage() {
        try {
            Optional<Path> snapshot = store.findLatestSnapshot();
            return snapshot.isEmpty() ? null : new ObsoleteFile(snapshot.get().resolve(ImageStore.IMAGE_FILE));
        } catch (IOException e) {
            logger.debug("The stored image is damaged or was just replaced", e);
            return null;
        }
    }

    /** JRaft has deleted {@code previousImage} by now, unless saving failed or a follower is downloading it. */
    private synchronized void finishSaving(@Nullable ObsoleteFile previousImage, boolean isReplaced) {
        isSaving = false;
        if (previousImage != null) {
            Thread.startVirtualThread(() -> {
                try (previousImage) {
                    BooleanSupplier isCancelled = () -> !isReplaced || imageThread.isShutdown();
                    previousImage.waitForDeletion(isCancelled);
                    previousImage.freeBlocks(isCancelled);
                } catch (IOException e) {
                    logger.warn("Cannot shrink the deleted image: {}", e.toString());
                }
            });
        }
    }

    /** Writes {@code image}, which covers every recorded entry. Only a successful {@code done} permits a purge. */
    synchronized void writeImage(SnapshotWriter writer, FrozenImage image, Closure done) {
        long coveredEntryCount = backlogEntryCount;
        long coveredBytes = backlogBytes;
        imageThread.execute(() -> {
            try {
                store.writeSnapshot(writer, image);
                recordStoredImage(
                        writer.getCurrentMeta().getLastIncludedIndex(),
                        coveredEntryCount,
                        coveredBytes,
                        Files.size(Path.of(writer.getPath(), ImageStore.IMAGE_FILE)));
                done.run(Status.OK());
            } catch (IOException e) {
                logger.error("Cannot write an image; the previous image and the log are kept", e);
                recordFailure(e);
                // EIO would stop the member, which can go on with its previous image.
                done.run(new Status(RaftError.ECANCELED, "%s", e));
            }
        });
    }

    private synchronized void recordStoredImage(long index, long coveredEntryCount, long coveredBytes, long sizeBytes) {
        imageIndex = index;
        backlogEntryCount -= coveredEntryCount;
        backlogBytes -= coveredBytes;
        imageSizeBytes = sizeBytes;
        isStoredImageDamaged = false;
        lastFailure = "";
    }

    private synchronized void recordFailure(IOException failure) {
        lastFailure = failure.toString();
        retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
    }

    /** Verifies the stored image in the background, and replaces it if it is damaged, so that a refill can succeed. */
    synchronized void requestVerification() {
        if (!isVerifying) {
            isVerifying = true;
            imageThread.execute(this::verifyStoredImage);
        }
    }

    private void verifyStoredImage() {
        boolean isDamaged = false;
        try {
            store.verifyCurrentSnapshot();
        } catch (IOException e) {
            logger.error("The stored image is damaged and will be replaced: {}", e.toString());
            isDamaged = true;
        }
        synchronized (this) {
            isStoredImageDamaged = isDamaged;
            isVerifying = false;
        }
    }

    @Override
    public void close() {
        imageThread.close();
    }
}
