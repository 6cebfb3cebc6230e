package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.cli.common.Deadline;
import io.leasefs.client.AsyncClient;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Writes with a token for one file, revokes it, and makes calls that current and revoked tokens must be refused. */
final class TokenWorker {
    private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(5);

    private final AsyncClient client;
    private final Optional<GatewayClient> gateway;
    private final OperationRecorder recorder;
    private final SharedTargets targets;
    private final Random random;
    private final List<FileToken> revokedTokens = new ArrayList<>();

    private record FileToken(Token token, String path) {}

    TokenWorker(
            AsyncClient client,
            Optional<GatewayClient> gateway,
            OperationRecorder recorder,
            SharedTargets targets,
            Random random) {
        this.client = client;
        this.gateway = gateway;
        this.recorder = recorder;
        this.targets = targets;
        this.random = random;
    }

    void runRevocation() throws IOException {
        if (!revokedTokens.isEmpty()) {
            FileToken revoked = revokedTokens.get(random.nextInt(revokedTokens.size()));
            recordForbiddenCalls(revoked.token(), revoked.path());
        }
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId);
        String name = "fault-test-" + UUID.randomUUID();
        Token token = waitForResult(client.createToken(name, Set.of(Permission.READ, Permission.WRITE), List.of(path)));
        targets.pickFile(random).ifPresent(otherPath -> recordForbiddenCalls(token, otherPath));
        Optional<RecordWriter> created =
                RecordWriter.createFile(new JavaWriterClient(client.withToken(token)), recorder, path, writerId);
        if (created.isEmpty()) {
            return;
        }
        try {
            created.get().writeDurably(random);
            waitForResult(client.revokeToken(name));
            revokedTokens.add(new FileToken(token, path));
            recordForbiddenCalls(token, path);
            ReaderWorker reader = new ReaderWorker(client, recorder, random);
            Deadline deadline = new Deadline(FENCE_TIMEOUT);
            while (reader.recordStatus(path).open() && !deadline.hasExpired()) {
                Deadline.sleepPollInterval();
            }
            created.get().writeDurably(random);
        } finally {
            created.get().abortFile();
        }
    }

    private void recordForbiddenCalls(Token token, String path) {
        Request request = Request.forScope(OperationType.FORBIDDEN_CALL, path);
        AsyncClient view = client.withToken(token);
        recorder.recordCall(request, () -> {
            CompletableFuture<?> result = switch (random.nextInt(5)) {
                case 0 -> view.getStatus(path);
                case 1 -> view.openFile(path);
                case 2 -> view.appendFile(path);
                case 3 -> view.recoverLease(path);
                default -> view.deletePathPermanently(path, false);
            };
            return waitForResult(result.thenApply(_ -> Response.OK));
        });
        gateway.ifPresent(http -> recorder.recordCall(
                request, () -> http.withToken(token).sendRequest(Request.forScope(OperationType.READ, path))));
    }
}
