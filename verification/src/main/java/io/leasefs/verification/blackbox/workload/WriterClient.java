package io.leasefs.verification.blackbox.workload;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The calls of a writer that the Java client and the Hadoop adapter both offer. */
interface WriterClient {
    /** An open file. */
    interface Output {
        long getPosition();

        void writeBytes(byte[] bytes) throws IOException;

        CompletableFuture<?> flushBytes() throws IOException;

        CompletableFuture<?> closeFile() throws IOException;

        /** Abandons the lease without a further flush point. */
        void abortFile() throws IOException;
    }

    Output createFile(String path) throws IOException;

    Output appendFile(String path) throws IOException;

    /** Returns a visible length from after the end of the lease. */
    long recoverLease(String path) throws IOException;
}
