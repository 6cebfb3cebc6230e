package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FileStatus;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.OperationType.Category;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Sends random namespace operations on a few paths of the current tree. */
final class NamespaceWorker {
    private static final List<String> PATHS = List.of("/a", "/b", "/c", "/a", "/b", "/a/a", "/a/b", "/b/a");
    static final List<OperationType> TYPES = Stream.of(OperationType.values())
            .filter(type -> type.getCategory() == Category.NAMESPACE && type != OperationType.FINAL_TREE)
            .filter(type -> !type.isOptional())
            .toList();

    private final AsyncClient client;
    private final OperationRecorder recorder;
    private final SharedTargets targets;
    private final Random random;
    private String createdTree = "";

    NamespaceWorker(AsyncClient client, OperationRecorder recorder, SharedTargets targets, Random random) {
        this.client = client;
        this.recorder = recorder;
        this.targets = targets;
        this.random = random;
    }

    void runOperation() throws IOException {
        runOperation(TYPES, this::sendRequest);
    }

    /** Sends an operation with one of {@code types} through {@code sender}. */
    void runOperation(List<OperationType> types, RequestSender sender) throws IOException {
        String tree = targets.getCurrentTree();
        if (!tree.equals(createdTree)) {
            waitForResult(client.createDirectory(tree, true));
            createdTree = tree;
        }
        OperationType type = types.get(random.nextInt(types.size()));
        String path = type == OperationType.LIST && random.nextBoolean() ? "" : pickPath();
        boolean isRename = type == OperationType.RENAME || type == OperationType.RENAME_OVERWRITE;
        Request request = Request.forPath(type, tree, path, isRename ? pickPath() : "");
        Response response = recorder.recordRequest(request, sender);
        targets.countTreeOperation(response.outcome() == Outcome.UNKNOWN);
    }

    /** Describes {@code statuses}, whose paths are below {@code tree}. */
    static Response describeStatuses(String tree, List<FileStatus> statuses) {
        return Response.ofEntries(statuses.stream()
                .map(status ->
                        new Entry(status.path().substring(tree.length()), status.isDirectory(), status.inodeId()))
                .toList());
    }

    private String pickPath() {
        return PATHS.get(random.nextInt(PATHS.size()));
    }

    private Response sendRequest(Request request) throws IOException {
        String path = request.scope() + request.path();
        OperationType type = request.type();
        return waitForResult(
                switch (type) {
                    case MKDIR, MKDIR_WITH_PARENTS ->
                        client.createDirectory(path, type == OperationType.MKDIR_WITH_PARENTS)
                                .thenApply(_ -> Response.OK);
                    case RENAME, RENAME_OVERWRITE ->
                        client.renamePath(
                                        path,
                                        request.scope() + request.targetPath(),
                                        type == OperationType.RENAME_OVERWRITE)
                                .thenApply(_ -> Response.OK);
                    case DELETE, DELETE_RECURSIVE ->
                        client.deletePath(path, type == OperationType.DELETE_RECURSIVE)
                                .thenApply(_ -> Response.OK);
                    case CREATE, CREATE_OVERWRITE -> {
                        CreateOptions options = CreateOptions.DEFAULT
                                .withCreateParents(false)
                                .withOverwrite(type == OperationType.CREATE_OVERWRITE);
                        int lengthBytes = random.nextInt(4) == 0 ? 1000 : 0;
                        yield client.createFile(path, options)
                                .thenApply(writer -> finishFile(request.path(), writer, lengthBytes));
                    }
                    case STAT ->
                        client.getStatus(path).thenApply(status -> describeStatuses(request.scope(), List.of(status)));
                    case LIST ->
                        client.listDirectory(path).thenApply(statuses -> describeStatuses(request.scope(), statuses));
                    default ->
                        throw new IllegalArgumentException("type " + type + " is not part of the namespace load");
                });
    }

    /** Writes and closes in the background, so that both race with renames and deletes of the file. */
    private static Response finishFile(String path, AsyncWriter writer, int lengthBytes) {
        writer.write(ByteBuffer.allocate(lengthBytes));
        writer.close();
        return Response.ofEntries(List.of(new Entry(path, false, writer.getFileId())));
    }
}
