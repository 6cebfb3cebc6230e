package io.leasefs.client.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FileStatus;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A production {@link AsyncClient} on its own host. The methods here block in simulated time. For a call that stays
 * pending during a fault, use {@link #getAsyncClient} and later {@link SimulatedCluster#waitForResult}.
 */
public final class SimulatedClient extends SimulatedNode {
    /** A writer whose calls block in simulated time. */
    public final class BlockingWriter {
        private final AsyncWriter writer;

        private BlockingWriter(AsyncWriter writer) {
            this.writer = writer;
        }

        public AsyncWriter getAsyncWriter() {
            return writer;
        }

        public void writeBytes(byte[] bytes) throws LeaseFsException {
            cluster.waitForResult(writer.write(ByteBuffer.wrap(bytes)));
        }

        /** Flushes, and returns the acknowledged length. */
        public long flushBytes() throws LeaseFsException {
            return cluster.waitForResult(writer.flush());
        }

        public long writeAndFlush(byte[] bytes) throws LeaseFsException {
            writeBytes(bytes);
            return flushBytes();
        }

        /** Closes the file, and returns its length. */
        public long closeFile() throws LeaseFsException {
            return cluster.waitForResult(writer.close());
        }
    }

    private final SimulatedCluster cluster;
    private final ClientConfig config;
    private Consumer<SimulatedProcess> startObserver = _ -> {};
    private @Nullable AsyncClient client;

    SimulatedClient(SimulatedCluster cluster, SimulatedHost host, ClientConfig config) {
        super(host);
        this.cluster = cluster;
        this.config = config;
    }

    /** Returns the client of the live process. A restart creates another one. */
    public AsyncClient getAsyncClient() {
        checkState(isAlive(), "%s is down", this);
        return requireNonNull(client);
    }

    /** Creates a file and its missing parents. */
    public BlockingWriter createFile(String path) throws LeaseFsException {
        return new BlockingWriter(cluster.waitForResult(
                getAsyncClient().createFile(path, CreateOptions.DEFAULT.withCreateParents(true))));
    }

    public BlockingWriter appendFile(String path) throws LeaseFsException {
        return new BlockingWriter(cluster.waitForResult(getAsyncClient().appendFile(path)));
    }

    /** Creates a closed file with the given content. */
    public void writeFile(String path, byte[] bytes) throws LeaseFsException {
        BlockingWriter writer = createFile(path);
        writer.writeBytes(bytes);
        writer.closeFile();
    }

    /** Returns all visible bytes. */
    public byte[] readFile(String path) throws LeaseFsException {
        AsyncReader reader = cluster.waitForResult(getAsyncClient().openFile(path));
        try {
            var bytes = new byte[Math.toIntExact(reader.getLength())];
            int byteCount = cluster.waitForResult(reader.read(0, ByteBuffer.wrap(bytes)));
            checkState(byteCount == bytes.length, "read %s of the %s bytes of %s", byteCount, bytes.length, path);
            return bytes;
        } finally {
            reader.close();
        }
    }

    public FileStatus getStatus(String path) throws LeaseFsException {
        return cluster.waitForResult(getAsyncClient().getStatus(path));
    }

    /** Revokes the lease, waits until the file is closed, and returns its length. */
    public long recoverLease(String path) throws LeaseFsException {
        return cluster.waitForResult(getAsyncClient().recoverLease(path));
    }

    /** Returns the failure of a client future. Any other exception than a {@link LeaseFsException} is a bug. */
    public static LeaseFsException unwrapFailure(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        if (cause instanceof LeaseFsException failure && !(failure.getCause() instanceof RuntimeException)) {
            return failure;
        }
        throw new InvariantViolation(
                "no-uncaught-exception", "a client call failed with " + Throwables.getRootCause(error), error);
    }

    public ClientConfig getConfig() {
        return config;
    }

    /** Calls {@code observer} with the live process, and with every later one. */
    public void observeStarts(Consumer<SimulatedProcess> observer) {
        startObserver = observer;
        observer.accept(requireNonNull(getHost().getProcess()));
    }

    @Override
    protected void launchProgram(SimulatedProcess process) {
        client = new AsyncClient(
                List.of(process.createLoop(), process.createLoop()), process, process.getAllocator(), config);
        startObserver.accept(process);
    }
}
