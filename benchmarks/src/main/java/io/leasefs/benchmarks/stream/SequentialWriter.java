package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.store.FeedData;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file after another, and deletes each when the next has been closed, so it holds at most two. One operation
 * is one write call, with any create before it and any close and delete after it.
 */
final class SequentialWriter implements Worker {
    private record OpenFile(String path, FeedData data, OutputStream output) {}

    private final FeedStore store;
    private final String pathPrefix;
    private final long fileSizeBytes;
    private final boolean verifiesBeforeDeletion;
    private final byte[] buffer = new byte[DataFile.BUFFER_BYTES];
    private final Queue<DataFile> closedFiles = new ArrayDeque<>();
    private @Nullable OpenFile current;
    private int fileCount;
    private long offset;

    SequentialWriter(FeedStore store, String pathPrefix, long fileSizeBytes, boolean verifiesBeforeDeletion) {
        this.store = store;
        this.pathPrefix = pathPrefix;
        this.fileSizeBytes = fileSizeBytes;
        this.verifiesBeforeDeletion = verifiesBeforeDeletion;
    }

    /** Returns the closed files that have not been deleted. */
    Collection<DataFile> getClosedFiles() {
        return closedFiles;
    }

    @Override
    public long runOperation() throws IOException {
        if (current == null) {
            String path = pathPrefix + fileCount++;
            current = new OpenFile(path, new FeedData(path), store.createFile(path));
            offset = 0;
        }
        int count = (int) Math.min(buffer.length, fileSizeBytes - offset);
        current.data.fillBuffer(offset, buffer, count);
        current.output.write(buffer, 0, count);
        offset += count;
        if (offset == fileSizeBytes) {
            close();
            if (closedFiles.size() > 1) {
                deleteFile(closedFiles.remove());
            }
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        OpenFile file = current;
        if (file != null) {
            current = null;
            file.output.close();
            closedFiles.add(new DataFile(store, file.path, offset));
        }
    }

    private void deleteFile(DataFile file) throws IOException {
        if (verifiesBeforeDeletion) {
            file.verifyFile();
        }
        store.deletePath(file.path());
    }
}
