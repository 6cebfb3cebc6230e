package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.write.AsyncWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Writes through the Java client. */
record JavaWriterClient(AsyncClient client) implements WriterClient {
    @Override
    public Output createFile(String path) throws IOException {
        return new JavaOutput(waitForResult(client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true))));
    }

    @Override
    public Output appendFile(String path) throws IOException {
        return new JavaOutput(waitForResult(client.appendFile(path)));
    }

    @Override
    public long recoverLease(String path) throws IOException {
        return waitForResult(client.recoverLease(path));
    }

    private record JavaOutput(AsyncWriter writer) implements Output {
        @Override
        public long getPosition() {
            return writer.getPosition();
        }

        @Override
        public void writeBytes(byte[] bytes) throws IOException {
            waitForResult(writer.write(ByteBuffer.wrap(bytes)));
        }

        @Override
        public CompletableFuture<?> flushBytes() {
            return writer.flush();
        }

        @Override
        public CompletableFuture<?> closeFile() {
            return writer.close();
        }

        @Override
        public void abortFile() {
            writer.abort();
        }
    }
}
