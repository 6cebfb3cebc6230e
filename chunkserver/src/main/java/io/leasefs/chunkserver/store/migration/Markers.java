package io.leasefs.chunkserver.store.migration;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What has changed since the log was last written, as the names of empty files in its directory. A name is atomic, and needs no data
 * block. Confined to the store's loop after the construction, except for {@link #isCopied}.
 */
final class Markers {
    /** The log has no replica left, and its remaining files are garbage. The directory stays, so that earlier releases refuse the disk. */
    static final String COMPLETE_NAME = "migrated";

    /** Earlier releases keep 4 MiB of zeros in this file. Its deletion makes space on a full disk. */
    static final String SPARE_NAME = "spare";

    private static final String SPARE_PATH = Addresses.DIRECTORY + "/" + SPARE_NAME;

    private static final Pattern NAME_PATTERN = Pattern.compile(
            "(-?\\d{1,19})(?:_(-?\\d{1,19}))?(?:_(\\d{1,19}))?\\.(copied|removed|corrupt|fenced|sealed)");
    private static final String TEMPORARY_SUFFIX = ".temporary";
    private static final int MAX_BATCH_COUNT = 64;

    /** The markers of the replicas, by serial number. */
    record Changes(
            LongSet removed, LongSet corrupt, Long2LongMap fenceVersions, Long2ObjectMap<Progress> sealedExtents) {}

    private record Request(String name, CompletableFuture<Void> result) {}

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private final Queue<Request> requests = new ArrayDeque<>();
    private boolean isWriting;

    /** The live bytes of all files up to this {@linkplain Addresses#getRank rank} are durable in the files of their replicas. */
    private volatile long copiedRank;

    Markers(EventLoop loop, AttachedDisk attachedDisk) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
    }

    /** Runs {@code action}, and once more without the spare file if the disk is full. Blocks. */
    static void runWithSpareSpace(Disk disk, DiskTasks.Action action) throws IOException {
        try {
            action.run();
        } catch (DiskFullException _) {
            disk.deleteFile(SPARE_PATH);
            action.run();
        }
    }

    /** Creates a marker, which is durable after the next sync of the directory. Blocks. */
    static void createFile(Disk disk, String name) throws IOException {
        String path = Addresses.DIRECTORY + "/" + name;
        runWithSpareSpace(disk, () -> {
            // Without a file system journal, a directory sync stores the name but not the inode, so no load may see it
            // earlier.
            try (DiskFile file = disk.createFile(path + TEMPORARY_SUFFIX)) {
                file.sync();
            }
            disk.renameFile(path + TEMPORARY_SUFFIX, path);
        });
    }

    /** Also accepts the name of a marker whose creation was interrupted. */
    static boolean isMarkerName(String name) {
        String finalName =
                name.endsWith(TEMPORARY_SUFFIX) ? name.substring(0, name.length() - TEMPORARY_SUFFIX.length()) : name;
        return finalName.equals(COMPLETE_NAME)
                || NAME_PATTERN.matcher(finalName).matches();
    }

    static String getCorruptName(long serialNumber) {
        return serialNumber + ".corrupt";
    }

    /** Reads the markers in the listing of the log's directory. */
    Changes loadMarkers(List<String> names) {
        var changes = new Changes(
                new LongOpenHashSet(),
                new LongOpenHashSet(),
                new Long2LongOpenHashMap(),
                new Long2ObjectOpenHashMap<>());
        for (String name : names) {
            Matcher matcher = NAME_PATTERN.matcher(name);
            if (!matcher.matches()) {
                continue;
            }
            long number = parseField(matcher, 1);
            switch (matcher.group(4)) {
                case "copied" -> copiedRank = Math.max(copiedRank, number);
                case "removed" -> changes.removed().add(number);
                case "corrupt" -> changes.corrupt().add(number);
                case "fenced" -> changes.fenceVersions().mergeLong(number, parseField(matcher, 2), Math::max);
                default ->
                    changes.sealedExtents()
                            .put(
                                    number,
                                    Progress.newBuilder()
                                            .setStartOffset(parseField(matcher, 2))
                                            .setEndOffset(parseField(matcher, 3))
                                            .build());
            }
        }
        return changes;
    }

    long getCopiedRank() {
        return copiedRank;
    }

    /** Any thread may call it. */
    boolean isCopied(long rank) {
        return rank <= copiedRank;
    }

    /** Returns the path of the marker that this one replaces. */
    CompletableFuture<String> markCopied(long rank) {
        return createMarker(rank + ".copied").thenApply(_ -> {
            String replacedPath = Addresses.DIRECTORY + "/" + copiedRank + ".copied";
            copiedRank = rank;
            return replacedPath;
        });
    }

    CompletableFuture<Void> markRemoved(long serialNumber) {
        return createMarker(serialNumber + ".removed");
    }

    CompletableFuture<Void> markCorrupt(long serialNumber) {
        return createMarker(getCorruptName(serialNumber));
    }

    CompletableFuture<Void> markFenced(long serialNumber, long version) {
        return createMarker(serialNumber + "_" + version + ".fenced");
    }

    CompletableFuture<Void> markSealed(long serialNumber, Progress extent) {
        return createMarker(serialNumber + "_" + extent.getStartOffset() + "_" + extent.getEndOffset() + ".sealed");
    }

    CompletableFuture<Void> markComplete() {
        return createMarker(COMPLETE_NAME);
    }

    private static long parseField(Matcher matcher, int group) {
        return requireNonNullElse(Longs.tryParse(Strings.nullToEmpty(matcher.group(group))), 0L);
    }

    private CompletableFuture<Void> createMarker(String name) {
        var request = new Request(name, new CompletableFuture<>());
        requests.add(request);
        writeBatch();
        return request.result();
    }

    /** The requests that arrive during a batch share the next sync of the directory. */
    private void writeBatch() {
        if (isWriting || requests.isEmpty()) {
            return;
        }
        isWriting = true;
        List<Request> batch = Stream.generate(requests::remove)
                .limit(Math.min(requests.size(), MAX_BATCH_COUNT))
                .toList();
        CompletableFuture<Void> write = completedFuture(null);
        for (Request request : batch) {
            write = write.thenCompose(_ -> submitAction(() -> createFile(attachedDisk.disk(), request.name())));
        }
        DiskTasks.handleResult(
                loop,
                write.thenCompose(_ -> submitAction(() -> attachedDisk.disk().syncDirectory(Addresses.DIRECTORY))),
                _ -> finishBatch(batch, result -> result.complete(null)),
                error -> finishBatch(batch, result -> result.completeExceptionally(error)));
    }

    private CompletableFuture<Void> submitAction(DiskTasks.Action action) {
        return DiskTasks.submitWithResourceRetries(attachedDisk.writeExecutor(), loop, action);
    }

    private void finishBatch(List<Request> batch, Consumer<CompletableFuture<Void>> completion) {
        batch.forEach(request -> completion.accept(request.result()));
        isWriting = false;
        writeBatch();
    }
}
