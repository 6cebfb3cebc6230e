package io.leasefs.simulator;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The clients of a randomized run, their actors, and the models against which the actors check every result. */
final class Workload {
    /** A client timeout that outlasts the faults of a run and the recovery from them. */
    static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

    /** After this many bytes, writes are small, which bounds the cost of a seed. */
    private static final long WRITE_BUDGET_BYTES = 1 << 20;

    /** Writers that compete for this buffer send unflushed bytes early, and then empty flush packets. */
    private static final long SMALL_CLIENT_BUFFER_BYTES = 70_000;

    private static final List<String> NAMES = List.of("a", "b", "c");

    private final SimulatedCluster cluster;
    private final FaultBudget budget;
    private final Scheduler scheduler;
    private final RunStatistics statistics;
    private final FileHistory files;
    private final NamespaceModel model;
    private final NamespaceChecker namespaceChecker;
    private final List<Actor> actors = new ArrayList<>();
    private final double interferenceProbability;
    private long writtenByteCount;
    private int newFileCount;
    private boolean isSuspended;
    private boolean isStopping;

    Workload(SimulatedCluster cluster, FaultBudget budget, RunStatistics statistics) {
        this.budget = budget;
        this.cluster = cluster;
        this.statistics = statistics;
        scheduler = cluster.getScheduler();
        files = new FileHistory(scheduler);
        var acknowledgementChecker = new AcknowledgementChecker(files);
        cluster.getNetwork().observeSends(acknowledgementChecker::observeSend);
        files.addChecker(acknowledgementChecker);
        model = new NamespaceModel(files);
        namespaceChecker = new NamespaceChecker(cluster.getNetwork(), model);
        interferenceProbability = scheduler.drawElement(List.of(0.0, 0.05, 0.2, 0.6));
        cluster.observeEdits(model::applyEdit);
        cluster.observeEdits((edit, _) -> {
            long fileId = edit.getClientEdit().getSealChunks().getLease().getFileId();
            FileInode file = cluster.getCommittedState().getNamespace().findLiveFile(fileId);
            if (file != null) {
                acknowledgementChecker.checkSeal(file);
            }
        });
    }

    /** The first client writes and the second reads, so that every run has a reader that outlives a writer. */
    void startClients() {
        int clientCount = scheduler.getRandom().nextInt(2, 5);
        for (int index = 0; index < clientCount; index++) {
            SimulatedClient client = cluster.createClient(this::drawConfig);
            int writerCount = scheduler.drawElement(List.of(0, 0, 1, 2))
                    + (index == 0 ? 1 : 0)
                    + (client.getConfig().clientBufferBytes() == SMALL_CLIENT_BUFFER_BYTES ? 1 : 0);
            int readerCount = scheduler.getRandom().nextInt(2) + (index == 1 ? 1 : 0);
            int namespaceActorCount = scheduler.getRandom().nextInt(2);
            client.observeStarts(process -> {
                startActors(writerCount, () -> new WriterActor(this, client, process));
                startActors(readerCount, () -> new ReaderActor(this, client, process));
                startActors(namespaceActorCount, () -> new NamespaceActor(this, client, process));
            });
        }
    }

    /** Makes the actors start no further call, so that their files stay open and idle. */
    void suspendActors() {
        isSuspended = true;
    }

    boolean isSuspended() {
        return isSuspended && !isStopping;
    }

    /** Lets every actor finish its job, which closes its file, and start no other. */
    void stopActors() {
        isStopping = true;
    }

    Optional<Actor> findBusyActor() {
        return actors.stream().filter(Actor::isBusy).findFirst();
    }

    boolean isStopping() {
        return isStopping;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    FaultBudget getBudget() {
        return budget;
    }

    RunStatistics getStatistics() {
        return statistics;
    }

    FileHistory getFiles() {
        return files;
    }

    NamespaceModel getModel() {
        return model;
    }

    NamespaceChecker getNamespaceChecker() {
        return namespaceChecker;
    }

    /** Returns how often an actor takes over, overwrites, renames or deletes what another one is recording. */
    double getInterferenceProbability() {
        return interferenceProbability;
    }

    boolean isFileOpen(String path) {
        return model.getVersions()
                .getLast()
                .openFileIds()
                .contains(model.getPaths().getEntry(path));
    }

    int drawWriteLength(int maxLength) {
        int length = 1 + scheduler.getRandom().nextInt(writtenByteCount < WRITE_BUDGET_BYTES ? maxLength : 500);
        writtenByteCount += length;
        return length;
    }

    String drawNewFilePath() {
        return "/recordings/file-" + newFileCount++;
    }

    /** Draws an open or a closed file, or any path if there is no such file. */
    String drawFilePath(boolean isOpen) {
        List<String> paths = model.getPaths().getDescendants("/").entrySet().stream()
                .filter(entry -> entry.getValue() != PathModel.DIRECTORY && isFileOpen(entry.getKey()) == isOpen)
                .map(Map.Entry::getKey)
                .toList();
        return paths.isEmpty() ? drawShortPath() : scheduler.drawElement(paths);
    }

    /** Draws a path from a small set, so that calls conflict, or else a file or its directory. */
    String drawPath() {
        if (scheduler.drawChance(0.75)) {
            return drawShortPath();
        }
        boolean isInterfering = scheduler.drawChance(interferenceProbability);
        String path = drawFilePath(isInterfering);
        String parentPath = PathModel.getParent(path);
        return isInterfering && !parentPath.equals("/") && scheduler.drawChance(0.2) ? parentPath : path;
    }

    private String drawShortPath() {
        var path = new StringBuilder();
        for (int depth = scheduler.drawElement(List.of(1, 1, 2, 2, 3)); depth > 0; depth--) {
            path.append('/').append(scheduler.drawElement(NAMES));
        }
        return path.toString();
    }

    private void startActors(int count, Supplier<Actor> factory) {
        for (int index = 0; index < count; index++) {
            Actor actor = factory.get();
            actors.add(actor);
            actor.finishJob();
        }
    }

    private ClientConfig drawConfig(ClientConfig config) {
        Duration timeout = scheduler.drawChance(0.25)
                ? Duration.ofMillis(scheduler.getRandom().nextInt(500, 8000))
                : LONG_TIMEOUT;
        return config.withOperationTimeout(timeout)
                .withFlushTimeout(timeout)
                .withStreamBufferBytes(scheduler.drawElement(List.of(100_000L, 16L << 20)))
                .withClientBufferBytes(scheduler.drawElement(List.of(SMALL_CLIENT_BUFFER_BYTES, 300_000L, 64L << 20)))
                .withReadAheadBytes(scheduler.drawElement(List.of(0L, 8L << 20)));
    }
}
