package io.leasefs.client;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.runtime.Backoff;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecoveryTicket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Polls a file until its lease recovery is over. Confined to one loop. */
final class RecoveryWait implements ClientLoop.Operation {
    private final ClientLoop loop;
    private final MetadataClient metadata;
    private final RecoveryTicket ticket;
    private final CompletableFuture<Long> result;
    private final Backoff backoff;
    private final Deadline deadline;

    RecoveryWait(
            ClientLoop loop,
            MetadataClient metadata,
            String path,
            RecoveryTicket ticket,
            Duration timeout,
            CompletableFuture<Long> result) {
        this.loop = loop;
        this.metadata = metadata;
        this.ticket = ticket;
        this.result = result;
        this.backoff = new Backoff(loop.getEventLoop(), Duration.ofMillis(5), Duration.ofMillis(200));
        this.deadline = new Deadline(
                loop.getEventLoop(),
                timeout.toNanos(),
                () -> fail(LeaseFsException.create(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "%s is still in recovery after %s; \"leasefs admin status\" shows what the recovery waits for",
                        path,
                        Units.formatDuration(timeout))));
    }

    /** The length leaves out what later writers have appended. */
    static CompletableFuture<InodeStatus> fetchStatus(MetadataClient metadata, RecoveryTicket ticket) {
        CompletableFuture<MetadataResponse> response = metadata.callLeader(MetadataRequest.newBuilder()
                .setListChunks(ListChunks.newBuilder()
                        .setFileId(ticket.getFileId())
                        .setMaxChunkCount(1)
                        .setIsStatusOnly(true)
                        .setLengthEpoch(ticket.getEpoch())));
        return Failures.convertTimeout(response, "the lease was revoked")
                .thenApply(MetadataResponse::getChunkList)
                .thenApply(list -> list.hasLengthAtEpoch()
                        ? list.getStatus().toBuilder()
                                .setLength(list.getLengthAtEpoch())
                                .build()
                        : list.getStatus());
    }

    static boolean isRecoveryOver(RecoveryTicket ticket, InodeStatus status) {
        return !status.getIsOpen() || status.getEpoch() > ticket.getEpoch();
    }

    void start() {
        loop.addOperation(this);
        pollStatus();
    }

    @Override
    public void fail(LeaseFsException cause) {
        finishWait();
        result.completeExceptionally(cause);
    }

    private void pollStatus() {
        loop.handleResult(
                fetchStatus(metadata, ticket),
                status -> {
                    if (result.isDone() || isRecoveryOver(ticket, status)) {
                        finishWait();
                        result.complete(status.getLength());
                    } else {
                        backoff.scheduleRetry(this::pollStatus);
                    }
                },
                this::fail);
    }

    private void finishWait() {
        deadline.cancel();
        loop.removeOperation(this);
    }
}
