package io.leasefs.metadata.rpc;

import com.google.common.base.CharMatcher;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.function.Consumer;

/**
 * Refuses the requests that enlarge the namespace before it exhausts the heap, which would stop every member at each
 * replay. Only the leader decides, before it logs an edit, so members with other heaps apply the same edits.
 */
final class NamespaceBudget {
    private static final long RESERVED_HEAP_BYTES = 128 << 20;
    private static final double NAME_LIMIT_FRACTION = 0.6;

    /** Open recordings get chunks for longer than new names are accepted. */
    private static final double CHUNK_LIMIT_FRACTION = 0.7;

    private static final String REMEDY =
            "Delete files or directories with `leasefs rm --permanent` or `leasefs trash empty`, or give every metadata server a larger heap.";

    private final Namespace namespace;
    private final long nameLimitBytes;
    private final long chunkLimitBytes;

    /** An upper bound for the growth by the admitted edits that have not been answered. */
    private long pendingBytes;

    NamespaceBudget(Namespace namespace, long maxHeapBytes) {
        this.namespace = namespace;
        long usableBytes = Math.max(maxHeapBytes / 2, maxHeapBytes - RESERVED_HEAP_BYTES);
        nameLimitBytes = (long) (NAME_LIMIT_FRACTION * usableBytes);
        chunkLimitBytes = (long) (CHUNK_LIMIT_FRACTION * usableBytes);
    }

    /** Answers {@code request} with a refusal, or passes {@code handler} the callback that must get its response. */
    void admitRequest(
            MetadataRequest request,
            Consumer<MetadataResponse> callback,
            Consumer<Consumer<MetadataResponse>> handler) {
        long growthBytes = estimateGrowthBytes(request.getEdit());
        long limitBytes = request.hasAllocate() ? chunkLimitBytes : nameLimitBytes;
        if (growthBytes == 0 && !request.hasAllocate()) {
            handler.accept(callback);
        } else if (namespace.getEstimatedHeapBytes() >= limitBytes) {
            callback.accept(Responses.wrapFailure(
                    LeaseFsException.createFailure(ErrorCode.NO_SPACE, "%s. %s", describeUsage(), REMEDY)));
        } else if (growthBytes > 0 && namespace.getEstimatedHeapBytes() + pendingBytes >= limitBytes) {
            callback.accept(Responses.OVERLOADED);
        } else {
            pendingBytes += growthBytes;
            handler.accept(response -> {
                pendingBytes -= growthBytes;
                callback.accept(response);
            });
        }
    }

    void addAlerts(ClusterStatus.Builder status) {
        if (namespace.getEstimatedHeapBytes() >= nameLimitBytes) {
            status.addAlerts(
                    Alerts.createAlert("namespace_full", "No file can be created: " + describeUsage() + ".", REMEDY));
        }
    }

    private String describeUsage() {
        return "the namespace takes about %d MiB of the metadata leader's heap, and its limit is %d MiB"
                .formatted(namespace.getEstimatedHeapBytes() >> 20, nameLimitBytes >> 20);
    }

    private static long estimateGrowthBytes(EditRequest edit) {
        return switch (edit.getOperationCase()) {
            case CREATE -> estimatePathBytes(edit.getCreate().getPath());
            case MAKE_DIRECTORY -> estimatePathBytes(edit.getMakeDirectory().getPath());
            case RESTORE -> estimatePathBytes(edit.getRestore().getTargetPath());
            case RENAME ->
                Namespace.estimateHeapBytes(0, edit.getRename().getTargetPath().length());
            default -> 0;
        };
    }

    /** Every component of {@code path} may be new. */
    private static long estimatePathBytes(String path) {
        return Namespace.estimateHeapBytes(CharMatcher.is('/').countIn(path), path.length());
    }
}
