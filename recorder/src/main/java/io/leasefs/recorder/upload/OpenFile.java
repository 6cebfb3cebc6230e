package io.leasefs.recorder.upload;

import io.leasefs.client.write.AsyncWriter;
import java.util.concurrent.CompletableFuture;

/** A file that is being written. {@code closeResult} fails as soon as the writer does, also while that is idle. */
public record OpenFile(String path, AsyncWriter writer, CompletableFuture<Long> closeResult) {
    OpenFile(String path, AsyncWriter writer) {
        this(path, writer, writer.getCloseResult());
    }
}
