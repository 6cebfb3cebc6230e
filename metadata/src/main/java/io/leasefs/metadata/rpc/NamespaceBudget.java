package io.leasefs.metadata.rpc;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.access.AccessPolicy;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.HeapLimits;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.SessionTable;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Refuses the requests that enlarge the namespace or the sessions' responses before they exhaust the heap, which would stop every member at each
 * replay. Only the leader decides, before it logs an edit, so members with other heaps apply the same edits.
 */
final class NamespaceBudget {
    private static final int SHARE_COUNT = 64;

    /** The share of the heap for the responses that the sessions of one token keep for retries. */
    private static final double RESPONSE_LIMIT_FRACTION = 0.05;

    private static final MetadataResponse TOO_MANY_RESPONSES = Responses.wrapFailure(
            LeaseFsException.createFailure(
                    ErrorCode.UNAVAILABLE,
                    "the recorded responses of this token's sessions have reached their limit; send fewer edits at a time, or close unused clients"));

    private static final String REMEDY =
            "Delete files or directories with `leasefs rm --permanent` or `leasefs trash empty`, or give every metadata server a larger heap.";

    private final MetadataState state;
    private final HeapLimits limits;
    private final SessionTable sessions;
    private final Predicate<MetadataRequest> isRetriedEdit;
    private final long responseLimitBytes;
    private final long nameLimitBytes;
    private final long hardLimitBytes;

    /** What each token has added since the namespace reached its name limit. One runaway client must not stop the others. */
    private final Object2LongOpenHashMap<ByteString> addedBytesByTokenHash = new Object2LongOpenHashMap<>();

    /** An upper bound for the growth by the admitted edits that have not been answered. */
    private long pendingBytes;

    NamespaceBudget(MetadataState state, long maxHeapBytes, Predicate<MetadataRequest> isRetriedEdit) {
        this.state = state;
        this.limits = new HeapLimits(maxHeapBytes);
        this.sessions = state.getSessions();
        this.isRetriedEdit = isRetriedEdit;
        responseLimitBytes = (long) (RESPONSE_LIMIT_FRACTION * maxHeapBytes);
        nameLimitBytes = limits.getNameLimitBytes();
        hardLimitBytes = limits.getHardLimitBytes();
    }

    /** Answers {@code request} with a refusal, or passes {@code handler} the callback that must get its response. */
    void admitRequest(
            MetadataRequest request,
            Consumer<MetadataResponse> callback,
            Consumer<Consumer<MetadataResponse>> handler) {
        EditGrowth growth = EditGrowth.estimateGrowth(state, request.getEdit());
        long growthBytes = growth.byteCount();
        long usedBytes = state.getEstimatedHeapBytes();
        boolean isChunkGrowth =
                request.hasAllocate() || (request.getEdit().hasAddChunks() && usedBytes >= limits.getChunkLimitBytes());
        long limitBytes = usedBytes < nameLimitBytes ? nameLimitBytes : hardLimitBytes;
        if (usedBytes < nameLimitBytes) {
            addedBytesByTokenHash.clear();
        }
        if (sessions.exceedsResponseLimit(request.getEdit(), responseLimitBytes)) {
            callback.accept(TOO_MANY_RESPONSES);
        } else if (growth.mayAddTrashEntry() && limits.isTrashOverfull(state) && !isRetriedEdit.test(request)) {
            // Without evictions, a retry would not succeed.
            callback.accept(Responses.wrapFailure(LeaseFsException.createFailure(
                    state.getMaintenance().getIsExpirySuspended() ? ErrorCode.NO_SPACE : ErrorCode.UNAVAILABLE,
                    "the trash has exceeded its share of the metadata leader's heap. %s",
                    REMEDY)));
        } else if ((growthBytes == 0 && !isChunkGrowth)
                || (usedBytes >= nameLimitBytes && isRetriedEdit.test(request))) {
            handler.accept(callback);
        } else if (usedBytes >= hardLimitBytes
                || (usedBytes >= nameLimitBytes && growthBytes > 0 && !tryUseShare(request, growthBytes))) {
            callback.accept(Responses.wrapFailure(
                    LeaseFsException.createFailure(ErrorCode.NO_SPACE, "%s. %s", describeUsage(), REMEDY)));
        } else if (growthBytes > 0 && usedBytes + pendingBytes >= limitBytes) {
            callback.accept(Responses.OVERLOADED);
        } else {
            pendingBytes += growthBytes;
            handler.accept(response -> {
                pendingBytes -= growthBytes;
                callback.accept(response);
            });
        }
    }

    private boolean tryUseShare(MetadataRequest request, long growthBytes) {
        return addedBytesByTokenHash.addTo(AccessPolicy.getSessionOwnerHash(state, request.getToken()), growthBytes)
                < (hardLimitBytes - nameLimitBytes) / SHARE_COUNT;
    }

    void addAlerts(ClusterStatus.Builder status) {
        if (state.getEstimatedHeapBytes() >= nameLimitBytes) {
            status.addAlerts(Alerts.createAlert(
                    AlertKind.NAMESPACE_FULL,
                    "Tokens can create only a few more files: " + describeUsage() + ".",
                    REMEDY));
        }
    }

    private String describeUsage() {
        return "the namespace takes about %d MiB of the metadata leader's heap, and its limit is %d MiB"
                .formatted(state.getEstimatedHeapBytes() >> 20, nameLimitBytes >> 20);
    }
}
