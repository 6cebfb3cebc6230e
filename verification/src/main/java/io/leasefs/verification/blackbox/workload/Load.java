package io.leasefs.verification.blackbox.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.client.AsyncClient;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The running clients and their workers, in a new directory of the cluster. */
public final class Load implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Load.class);
    private static final int HADOOP_READER_COUNT = 3;
    private static final int MOUNT_READER_COUNT = 2;
    private static final int OBJECT_WORKER_COUNT = 4;
    private static final int OUTAGE_READER_COUNT = 16;
    private static final int MAX_STEP_DELAY_MILLIS = 30;
    private static final int MAX_EXTRA_DELAY_MILLIS = 150;
    private static final int MAX_RARE_STEP_DELAY_MILLIS = 2000;

    @FunctionalInterface
    interface Step {
        void runStep() throws IOException, InterruptedException;
    }

    private final History history;
    private final Random seeds;
    private final SharedTargets targets;
    private final List<ClientProcess> processes = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopped;

    Load(History history, int clientCount, long seed) {
        this.history = history;
        seeds = new Random(seed);
        targets = new SharedTargets("/fault-test-" + UUID.randomUUID(), 2 * clientCount);
    }

    public static Load startLoad(
            History history, ClientFactory clientFactory, int clientCount, long seed, ExtraLoad extraLoad) {
        Load load = new Load(history, clientCount, seed);
        for (int index = 0; index < clientCount; index++) {
            load.startClient(clientFactory.startClient(index), new OperationRecorder(history, "client-" + index));
        }
        load.startCrashingClients(clientFactory, clientCount);
        if (!extraLoad.equals(ExtraLoad.NONE)) {
            load.startExtraLoad(clientFactory.startClient(0), extraLoad);
        }
        return load;
    }

    /** Reads the proven prefix of every file, concurrently. */
    public void recordOutageReads() {
        var reader = new ReaderWorker(
                processes.getFirst().getClient(), new OperationRecorder(history, "outage-reader"), new Random(1));
        try (ExecutorService executor = Executors.newFixedThreadPool(
                OUTAGE_READER_COUNT,
                Thread.ofPlatform()
                        .uncaughtExceptionHandler(
                                (_, error) -> history.recordUncheckedException("outage-reader", error))
                        .factory())) {
            targets.listFiles().forEach(path -> executor.execute(() -> reader.recordOutageRead(path)));
        }
    }

    private void startClient(ClientProcess process, OperationRecorder recorder) {
        processes.add(process);
        AsyncClient client = process.getClient();
        startWorker(
                new NamespaceWorker(client, recorder, targets, createRandom())::runOperation, MAX_STEP_DELAY_MILLIS);
        startWorker(
                new WriterWorker(new JavaWriterClient(client), recorder, targets, createRandom())::runLease,
                MAX_STEP_DELAY_MILLIS);
        Random readerRandom = createRandom();
        ReaderWorker reader = new ReaderWorker(client, recorder, readerRandom);
        startWorker(() -> targets.pickFile(readerRandom).ifPresent(reader::inspectFile), MAX_STEP_DELAY_MILLIS);
        Random followerRandom = createRandom();
        ReaderWorker follower = new ReaderWorker(client, recorder, followerRandom);
        startWorker(() -> targets.pickFile(followerRandom).ifPresent(follower::followFile), MAX_STEP_DELAY_MILLIS);
    }

    private void startExtraLoad(ClientProcess process, ExtraLoad extraLoad) {
        processes.add(process);
        AsyncClient client = process.getClient();
        List<RequestSender> deleters = new ArrayList<>();
        deleters.add(request -> ClientProcess.waitForResult(
                client.deletePath(request.scope(), false).thenApply(_ -> Response.OK)));
        extraLoad.hadoop().ifPresent(hadoop -> {
            OperationRecorder recorder = new OperationRecorder(history, "hadoop");
            NamespaceWorker worker = new NamespaceWorker(client, recorder, targets, createRandom());
            startWorker(
                    () -> worker.runOperation(HadoopClient.NAMESPACE_TYPES, hadoop::sendRequest),
                    MAX_STEP_DELAY_MILLIS);
            startWorker(new WriterWorker(hadoop, recorder, targets, createRandom())::runLease, MAX_STEP_DELAY_MILLIS);
            startWorker(
                    new WriterWorker(hadoop, recorder, targets, createRandom())::runCopy, MAX_RARE_STEP_DELAY_MILLIS);
            for (int index = 0; index < HADOOP_READER_COUNT; index++) {
                startReader(recorder, HadoopClient.READ_TYPES, hadoop::sendRequest);
            }
            deleters.add(hadoop::sendRequest);
        });
        extraLoad.gateway().ifPresent(gateway -> {
            OperationRecorder recorder = new OperationRecorder(history, "http");
            NamespaceWorker worker = new NamespaceWorker(client, recorder, targets, createRandom());
            startWorker(
                    () -> worker.runOperation(GatewayClient.NAMESPACE_TYPES, gateway::sendRequest),
                    MAX_EXTRA_DELAY_MILLIS);
            startWorker(
                    new UploadWorker(gateway, recorder, targets, createRandom())::runUpload, MAX_EXTRA_DELAY_MILLIS);
            startReader(recorder, GatewayClient.READ_TYPES, gateway::sendRequest);
            startReader(recorder, List.of(OperationType.FOLLOW_TO_END), gateway::sendRequest);
            deleters.add(gateway::sendRequest);
        });
        extraLoad.gateway().filter(_ -> extraLoad.hasTusAndS3()).ifPresent(gateway -> {
            OperationRecorder recorder = new OperationRecorder(history, "tus");
            startWorker(
                    new TusWorker(gateway, recorder, targets, createRandom())::runLiveUpload, MAX_EXTRA_DELAY_MILLIS);
            startWorker(
                    new TusWorker(gateway, recorder, targets, createRandom())::runFixedUpload,
                    MAX_RARE_STEP_DELAY_MILLIS);
            startReader(
                    new OperationRecorder(history, "s3"),
                    S3Client.READ_TYPES,
                    new S3Client(gateway, client, createRandom())::sendRequest);
            startObjectWorkers(client, gateway);
        });
        extraLoad.mountDirectory().map(MountClient::new).ifPresent(mount -> {
            for (int index = 0; index < MOUNT_READER_COUNT; index++) {
                startReader(new OperationRecorder(history, "mount"), MountClient.READ_TYPES, mount::sendRequest);
            }
        });
        if (extraLoad.hasTokensAndTrash()) {
            startWorker(
                    new TrashWorker(client, deleters, new OperationRecorder(history, "trash"), targets, createRandom())
                            ::runDeletion,
                    MAX_RARE_STEP_DELAY_MILLIS);
            startWorker(
                    new TokenWorker(
                            client,
                            extraLoad.gateway(),
                            new OperationRecorder(history, "tokens"),
                            targets,
                            createRandom())::runRevocation,
                    MAX_RARE_STEP_DELAY_MILLIS);
        }
    }

    private void startObjectWorkers(AsyncClient client, GatewayClient gateway) {
        var watcher =
                new ObjectWatcher(client, new OperationRecorder(history, "watcher"), targets.getObjectDirectory(), "");
        startWorker(watcher::recordChanges, MAX_EXTRA_DELAY_MILLIS);
        var objects = new SharedObjects(targets.getObjectDirectory());
        var recorder = new OperationRecorder(history, "s3");
        for (int index = 0; index < OBJECT_WORKER_COUNT; index++) {
            var worker =
                    new ObjectWorker(new S3Client(gateway, client, createRandom()), recorder, objects, createRandom());
            Step step = () -> {
                if (watcher.hasStarted()) {
                    worker.runOperation();
                }
            };
            startWorker(step, MAX_EXTRA_DELAY_MILLIS);
        }
    }

    private void startReader(OperationRecorder recorder, List<OperationType> types, RequestSender sender) {
        Random random = createRandom();
        Step step = () -> targets.pickFile(random)
                .ifPresent(path -> recorder.recordRequest(
                        Request.forScope(types.get(random.nextInt(types.size())), path), sender));
        startWorker(step, MAX_EXTRA_DELAY_MILLIS);
    }

    private void startCrashingClients(ClientFactory clientFactory, int clientCount) {
        Random random = createRandom();
        OperationRecorder recorder = new OperationRecorder(history, "crashing-client");
        Step step = () -> {
            try (ClientProcess process = clientFactory.startClient(random.nextInt(clientCount))) {
                new WriterWorker(new JavaWriterClient(process.getClient()), recorder, targets, random).runUntilCrash();
            }
        };
        startWorker(step, MAX_RARE_STEP_DELAY_MILLIS);
    }

    void startWorker(Step step, int maxDelayMillis) {
        Random random = createRandom();
        threads.add(Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, error) -> history.recordUncheckedException("worker", error))
                .start(() -> {
                    while (!stopped) {
                        try {
                            Thread.sleep(random.nextInt(maxDelayMillis));
                            step.runStep();
                        } catch (IOException | InterruptedException e) {
                            LOGGER.debug("A step ended early", e);
                        }
                    }
                }));
    }

    private Random createRandom() {
        return new Random(seeds.nextLong());
    }

    /** Stops the workers and drops the clients, so that the leases which they still hold must expire. */
    @Override
    public void close() throws IOException {
        stopped = true;
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        processes.forEach(ClientProcess::close);
        Throwable error = history.findUncheckedException().orElse(null);
        if (error != null) {
            LOGGER.error("A worker failed", error);
            throw new IOException("a worker failed: " + error, error);
        }
    }
}
