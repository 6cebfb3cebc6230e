package io.leasefs.simulator.object;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ChangeFeed;
import io.leasefs.client.FeedClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.client.QuotaClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.MultipartUploads;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChangeEvent;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.DeleteObject;
import io.leasefs.protocol.wire.DirectoryUsage;
import io.leasefs.protocol.wire.ListMultipartUploads;
import io.leasefs.protocol.wire.MultipartUploadStatus;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.QuotaStatus;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Gateways that write objects and recordings to a few keys, under a quota and a watcher, while they and the metadata servers fail. */
public final class ObjectRun {
    static final String LIMITED_DIRECTORY = "/bucket/limited/";

    private static final String EVENTS = "object-events";
    private static final String USAGE = "object-usage";
    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(20);
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int STEP_COUNT = 400;
    private static final List<String> PATHS = List.of(
            LIMITED_DIRECTORY + "a",
            LIMITED_DIRECTORY + "b",
            LIMITED_DIRECTORY + "d/a",
            LIMITED_DIRECTORY + "d/b",
            "/bucket/a",
            "/bucket/d/e/a");

    private record StartedUpload(String path, long uploadId) {}

    private final Scheduler scheduler;
    private final Consumer<String> eventCounter;
    private final SimulatedCluster cluster;
    private final ObjectModel model;
    private final SimulatedClient operator;
    private final ChangeFeed feed;
    private final List<SimulatedClient> gateways = new ArrayList<>();
    private final List<StartedUpload> uploads = new ArrayList<>();
    private final Map<Long, byte[]> contentsByFileId = new HashMap<>();
    private final List<String> watchedEvents = new ArrayList<>();
    private CompletableFuture<List<ChangeFeed.Change>> pendingChanges;
    private Runnable faultEnd = () -> {};

    public ObjectRun(Scheduler scheduler, Consumer<String> eventCounter) throws LeaseFsException {
        this.scheduler = scheduler;
        this.eventCounter = eventCounter;
        var settings = new MetadataSettings(
                CHUNK_BYTES,
                Duration.ofSeconds(5),
                Duration.ofSeconds(30),
                Duration.ofSeconds(60),
                new TrashSettings(Duration.ofDays(1), 10_000, UPLOAD_TIMEOUT),
                0);
        cluster = new SimulatedCluster(
                scheduler,
                ClusterOptions.DEFAULT.withServerCounts(3, 3).withSettings(settings, ChunkServerSettings.DEFAULT));
        cluster.getLogGroup().setImageInterval((int) scheduler.drawLogUniform(5, 200));
        cluster.getLogGroup().setMaxCommitDelay(Duration.ofMillis(scheduler.drawLogUniform(1, 100)));
        cluster.startServers();
        Quota quota = Quota.newBuilder()
                .setMaxBytes(scheduler.drawLogUniform(CHUNK_BYTES, 8 * CHUNK_BYTES))
                .setMaxFiles(3)
                .build();
        model = new ObjectModel(scheduler, quota);
        cluster.observeEdits(model::applyEdit);
        operator = cluster.createClient(config -> config.withOperationTimeout(Duration.ofMinutes(10)));
        cluster.waitForResult(operator.getAsyncClient().createDirectory(LIMITED_DIRECTORY, true));
        cluster.waitForResult(new QuotaClient(operator.getAsyncClient()).setQuotaAsync(LIMITED_DIRECTORY, quota));
        feed = new ChangeFeed(operator.getAsyncClient(), "/bucket", "");
        cluster.waitForResult(feed.readChanges());
        pendingChanges = feed.readChanges();
        for (int index = 0; index < 3; index++) {
            gateways.add(cluster.createClient());
        }
    }

    public void runFaults() throws LeaseFsException {
        for (int step = 0; step < STEP_COUNT; step++) {
            if (scheduler.drawChance(0.03)) {
                faultEnd.run();
                faultEnd = scheduler.drawChance(0.5) ? startFault() : () -> {};
            }
            SimulatedClient gateway = scheduler.drawElement(gateways);
            if (gateway.isAlive()) {
                startOperation(gateway.getAsyncClient());
            }
            runAndCheck(Duration.ofMillis(scheduler.drawLogUniform(1, 1000)));
        }
        faultEnd.run();
        gateways.forEach(SimulatedClient::crashProcess);
        for (int second = 0; second < 90; second++) {
            runAndCheck(Duration.ofSeconds(1));
        }
        checkInvariant(
                model.uploadsById.isEmpty(),
                ObjectModel.UPLOADS,
                "the uploads %s have not expired",
                model.uploadsById.keySet());
        checkInvariant(
                watchedEvents.equals(model.events),
                EVENTS,
                "the watcher has %d of %d events",
                watchedEvents.size(),
                model.events.size());
        Namespace namespace = cluster.getCommittedState().getNamespace();
        checkInvariant(
                namespace.getFileCount()
                        == model.filesByPath.size() + namespace.getTrash().getFileCount(),
                ObjectModel.UPLOADS,
                "a file has neither a path nor a trash entry");
        for (Map.Entry<String, ObjectModel.ModelFile> entry : model.filesByPath.entrySet()) {
            byte[] content = contentsByFileId.get(entry.getValue().id());
            checkInvariant(
                    content == null || Arrays.equals(content, operator.readFile(entry.getKey())),
                    ObjectModel.ATOMICITY,
                    "%s lacks the bytes of its upload",
                    entry.getKey());
        }
        cluster.checkMembersAgree();
    }

    /** Returns what ends the fault. */
    private Runnable startFault() {
        SimulatedNode node = scheduler.drawChance(0.6) ? cluster.waitForLeader() : scheduler.drawElement(gateways);
        int kind = scheduler.getRandom().nextInt(3);
        scheduler.writeTrace(
                "FAULT %s of %s", List.of("power loss", "pause", "isolation").get(kind), node);
        if (kind == 0) {
            node.cutPower();
            return node::startProcess;
        }
        if (kind == 1) {
            node.pauseProcess();
            return node::resumeProcess;
        }
        cluster.isolateNode(node);
        return cluster::removePartitions;
    }

    private void startOperation(AsyncClient client) {
        var objects = new ObjectClient(client);
        String path = scheduler.drawElement(PATHS);
        StartedUpload upload = uploads.isEmpty()
                ? new StartedUpload(path, Long.MAX_VALUE)
                : scheduler.drawElement(uploads.subList(Math.max(0, uploads.size() - 3), uploads.size()));
        ObjectCreation.Builder object = ObjectCreation.newBuilder().setUploadId(upload.uploadId);
        switch (scheduler.getRandom().nextInt(14)) {
            case 0, 1, 2 -> countOutcome("put", writeObject(objects, path, object.clearUploadId()));
            case 3, 4, 5 ->
                countOutcome(
                        "part",
                        writeObject(
                                objects,
                                upload.path,
                                object.setPartNumber(scheduler.getRandom().nextInt(1, 3))));
            case 6 -> countOutcome("completion", writeObject(objects, upload.path, object));
            case 7, 8 ->
                countOutcome(
                        "start",
                        objects.startEdit(ObjectEdit.newBuilder()
                                        .setPath(path)
                                        .setStartUpload(ObjectAttributes.getDefaultInstance()))
                                .thenAccept(result -> uploads.add(new StartedUpload(path, result.getUploadId()))));
            case 9 ->
                countOutcome(
                        "abort",
                        objects.startEdit(
                                ObjectEdit.newBuilder().setPath(upload.path).setAbortUploadId(upload.uploadId)));
            case 10, 11 ->
                countOutcome(
                        "delete",
                        objects.startEdit(ObjectEdit.newBuilder()
                                .setPath(path)
                                .setDeleteObject(DeleteObject.getDefaultInstance())));
            case 12 -> countOutcome("rename", client.renamePath(path, scheduler.drawElement(PATHS), false));
            default ->
                countOutcome(
                        "recording",
                        new FeedClient(client)
                                .createNamedFeedFile(path)
                                .thenCompose(writer -> appendFlushes(writer, 12)));
        }
    }

    private CompletableFuture<?> writeObject(ObjectClient objects, String path, ObjectCreation.Builder object) {
        byte[] content = cluster.generateBytes((int) scheduler.drawLogUniform(100, 3 * CHUNK_BYTES));
        return objects.startCreation(CreateFile.newBuilder()
                        .setPath(path)
                        .setCreateParents(true)
                        .setPublishOnClose(true)
                        .setOverwrite(scheduler.drawChance(0.7))
                        .setObject(object)
                        .build())
                .thenCompose(writer -> {
                    contentsByFileId.put(writer.getFileId(), content);
                    return writer.write(ByteBuffer.wrap(content)).thenCompose(_ -> writer.close());
                });
    }

    private CompletableFuture<Long> appendFlushes(AsyncWriter writer, int flushCount) {
        return flushCount == 0
                ? writer.close()
                : writer.write(ByteBuffer.allocate(CHUNK_BYTES / 8))
                        .thenCompose(_ -> writer.flush())
                        .thenCompose(_ -> appendFlushes(writer, flushCount - 1));
    }

    private void countOutcome(String operation, CompletableFuture<?> result) {
        var _ = result.whenComplete((_, error) -> eventCounter.accept("object " + operation
                + (error == null
                        ? ""
                        : " failed with " + SimulatedClient.unwrapFailure(error).getCode())));
    }

    private void runAndCheck(Duration duration) throws LeaseFsException {
        cluster.runFor(duration);
        if (pendingChanges.isDone()) {
            for (ChangeFeed.Change change : cluster.waitForResult(pendingChanges)) {
                ChangeEvent event = change.event();
                watchedEvents.add(ObjectModel.formatEvent(
                        event.getKind(), event.getPath(), event.getIsOpen() ? 0 : event.getLength()));
            }
            checkInvariant(
                    watchedEvents.size() <= model.events.size()
                            && watchedEvents.equals(model.events.subList(0, watchedEvents.size())),
                    EVENTS,
                    "the watcher's events are no prefix of the log's");
            pendingChanges = feed.readChanges();
        }
        Namespace namespace = cluster.getCommittedState().getNamespace();
        checkFiles(namespace);
        checkUploads(namespace);
        // A server that has loaded an image has derived its sums in another way.
        cluster.findLeader().ifPresent(leader -> checkUsage(leader.getState()));
    }

    private void checkFiles(Namespace namespace) throws LeaseFsException {
        for (String path : PATHS) {
            ObjectModel.ModelFile file = namespace.findPath(FilePath.parse(path)) instanceof FileInode inode
                    ? new ObjectModel.ModelFile(inode.id(), inode.isOpen() ? 0 : inode.flushPoint(), inode.isOpen())
                    : null;
            checkInvariant(
                    Objects.equals(file, model.filesByPath.get(path)),
                    ObjectModel.ATOMICITY,
                    "%s has %s, expected %s",
                    path,
                    file,
                    model.filesByPath.get(path));
        }
        checkInvariant(
                model.trashedFileIds.stream().allMatch(fileId -> namespace.findFile(fileId) != null),
                ObjectModel.PROTECTION,
                "a replaced or deleted object is not in the trash");
    }

    private void checkUploads(Namespace namespace) {
        MultipartUploads actualUploads = namespace.getMultipartUploads();
        // An edit's time on the expiry clock precedes its commit.
        model.uploadsById
                .entrySet()
                .removeIf(entry -> actualUploads.findUpload(entry.getKey()) == null
                        && scheduler.getNanoTime() - entry.getValue().activityNanos > UPLOAD_TIMEOUT.toNanos() * 3 / 4);
        var partsByUploadId = new TreeMap<Long, Map<Integer, Long>>();
        for (MultipartUploadStatus status : actualUploads
                .listUploads(
                        ListMultipartUploads.newBuilder()
                                .setMaxUploadCount(1000)
                                .build(),
                        null)
                .getUploadsList()) {
            var parts = new TreeMap<Integer, Long>();
            requireNonNull(actualUploads.findUpload(status.getUploadId()))
                    .iterateChildIdsAfter("")
                    .forEachRemaining((long fileId) -> parts.put(
                            Integer.parseInt(namespace.getInode(fileId).name()), fileId));
            partsByUploadId.put(status.getUploadId(), parts);
        }
        Map<Long, Map<Integer, Long>> expectedParts =
                Maps.transformValues(model.uploadsById, upload -> upload.fileIdsByPart);
        checkInvariant(
                partsByUploadId.equals(expectedParts),
                ObjectModel.UPLOADS,
                "the uploads are %s, expected %s",
                partsByUploadId,
                expectedParts);
    }

    private static void checkUsage(MetadataState state) {
        Namespace namespace = state.getNamespace();
        QuotaStatus.Builder expected = QuotaStatus.newBuilder();
        DirectoryUsage.Builder usage = expected.getUsageBuilder();
        namespace.iterateFiles().forEachRemaining(file -> {
            long byteCount = Math.max(file.flushPoint(), file.extents().getLength());
            CreateFile publication = file.lease() == null ? null : file.lease().publication();
            boolean isCompletion = publication != null
                    && publication.getObject().getUploadId() != 0
                    && publication.getObject().getPartNumber() == 0;
            String path = publication != null ? publication.getPath() : namespace.describeInode(file);
            if (!path.startsWith(LIMITED_DIRECTORY) || !namespace.isLive(file) || isCompletion) {
                return;
            }
            if (publication != null || namespace.getMultipartUploads().findUpload(file.parentId()) != null) {
                expected.setPendingBytes(expected.getPendingBytes() + byteCount);
            } else {
                usage.setByteCount(usage.getByteCount() + byteCount)
                        .setFileCount(usage.getFileCount() + 1)
                        .setOpenFileCount(usage.getOpenFileCount() + (file.isOpen() ? 1 : 0));
            }
        });
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        namespace.getQuotas().describeQuotas(status);
        for (QuotaStatus actual : status.getQuotasList()) {
            checkInvariant(
                    actual.getUsage().equals(usage.build()) && actual.getPendingBytes() == expected.getPendingBytes(),
                    USAGE,
                    "the usage is %s, expected %s",
                    actual,
                    expected);
        }
    }
}
