package io.leasefs.chunkserver.access;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.GrantSigner;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.AccessGrant.Scope;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a grant permits a request. A write is checked once, when its replica is created, so a flush costs
 * nothing. Any thread may check; positions are recorded on the server's loop.
 *
 * <p>A grant is dated by the leader's log position, and expires once this server has known a later position for
 * {@link #EXPIRY_DELAY}. Whatever withdraws access, such as a revocation or a rename, is a log entry, so it ends all
 * earlier grants within twice that delay, and no two clocks have to agree.
 *
 * <p>No grant can be renewed without a leader, so an expiry waits for one, for up to {@link #MAX_POSTPONEMENT}. After that
 * time without a leader no read grant is honored, because this server may be cut off and may have missed a revocation.
 */
public final class GrantVerifier {
    public static final Duration EXPIRY_DELAY = Duration.ofSeconds(30);

    /** A leader sends its position every second. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MAX_POSTPONEMENT = Duration.ofSeconds(150);
    private static final Duration POSTPONEMENT_STEP = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final GrantSigner signer;
    private volatile LogPosition minPosition;
    private @Nullable LogPosition latestPosition;
    private volatile long lastPositionNanos;
    private boolean isExpiryScheduled;

    /** Creates a verifier that refuses grants from before {@code storedPosition} until it hears from a leader. */
    public GrantVerifier(EventLoop loop, GrantSigner signer, LogPosition storedPosition) {
        this.loop = loop;
        this.signer = signer;
        this.minPosition = storedPosition;
        this.lastPositionNanos = loop.getNanoTime();
    }

    /** Records a leader's position. The age of the first one is unknown, so it takes effect at once. */
    public void recordPosition(LogPosition position) {
        if (latestPosition == null) {
            minPosition = position;
        }
        latestPosition = position;
        lastPositionNanos = loop.getNanoTime();
        scheduleExpiry();
    }

    public @Nullable Failure findRefusal(ReadRequest request) {
        Failure refusal = findRefusal(request.getGrant(), Scope.READ, request.getFileId());
        return refusal == null && loop.getNanoTime() - lastPositionNanos >= MAX_POSTPONEMENT.toNanos()
                ? LeaseFsException.createFailure(
                        ErrorCode.GRANT_EXPIRED,
                        "the server has not heard from a leader for %d s, and cannot tell whether the grant for file %d was revoked",
                        MAX_POSTPONEMENT.toSeconds(),
                        request.getFileId())
                : refusal;
    }

    /** A grant of any scope permits a query. Only the head knows a chunk's length, so it answers without a leader too. */
    public @Nullable Failure findRefusal(QueryReplica query) {
        return signer.isAuthentic(query.getGrant(), query.getFileId())
                ? findExpiry(query.getGrant(), query.getFileId())
                : createDenial(Scope.QUERY, query.getFileId());
    }

    public @Nullable Failure findRefusal(CreateReplica create) {
        Scope scope = create.getMemberIndex() == 0 ? Scope.CREATE : Scope.FORWARD;
        ByteString expectedDigest = GrantSigner.computePipelineDigest(create.getVersion(), create.getMembersList());
        return create.getGrant().getPipelineDigest().equals(expectedDigest)
                ? findRefusal(create.getGrant(), scope, create.getFileId())
                : createDenial(scope, create.getFileId());
    }

    /** Returns whether the leader has ever allocated the members of {@code other} to the lease of {@code create}. */
    public boolean isOfSameLease(CreateReplica other, CreateReplica create) {
        return other.getGrant()
                        .getPipelineDigest()
                        .equals(GrantSigner.computePipelineDigest(create.getVersion(), other.getMembersList()))
                && signer.isAuthentic(other.getGrant(), create.getFileId());
    }

    private @Nullable Failure findRefusal(AccessGrant grant, Scope scope, long fileId) {
        return grant.getScope() == scope && signer.isAuthentic(grant, fileId)
                ? findExpiry(grant, fileId)
                : createDenial(scope, fileId);
    }

    /** Returns a failure if {@code grant}, which has been verified, has expired. */
    public @Nullable Failure findExpiry(AccessGrant grant, long fileId) {
        LogPosition position = LogPosition.newBuilder()
                .setGeneration(grant.getGeneration())
                .setIndex(grant.getLogIndex())
                .build();
        return LogOrders.POSITION_ORDER.compare(position, minPosition) < 0
                ? LeaseFsException.createFailure(ErrorCode.GRANT_EXPIRED, "the grant for file %d has expired", fileId)
                : null;
    }

    /** Returns the request for the next member of the pipeline. {@code create} must have been verified. */
    public CreateReplica createForwardedRequest(CreateReplica create) {
        return create.toBuilder()
                .setMemberIndex(create.getMemberIndex() + 1)
                .setGrant(signer.signForwardGrant(create))
                .build();
    }

    /** Returns {@code endpoint} with the {@code ip_signature} of its {@code ip_address}, if it has one. */
    public ServerEndpoint signIpAddress(ServerEndpoint endpoint) {
        return endpoint.getIpAddress().isEmpty()
                ? endpoint
                : endpoint.toBuilder()
                        .setIpSignature(computeIpSignature(endpoint))
                        .build();
    }

    /** Returns the {@code ip_address} of an endpoint that a writer has passed on, or no bytes if it is not authentic. */
    public ByteString findAuthenticIpAddress(ServerEndpoint endpoint) {
        return !endpoint.getIpAddress().isEmpty()
                        && MessageDigest.isEqual(
                                computeIpSignature(endpoint).toByteArray(),
                                endpoint.getIpSignature().toByteArray())
                ? endpoint.getIpAddress()
                : ByteString.EMPTY;
    }

    /** Signs a pipeline of one member in file 0. No such pipeline or file exists, so this grants nothing else. */
    private ByteString computeIpSignature(ServerEndpoint endpoint) {
        String ipText = HexFormat.of().formatHex(endpoint.getIpAddress().toByteArray());
        ServerEndpoint member = endpoint.toBuilder()
                .setAddress(endpoint.getAddress() + " " + ipText)
                .build();
        return signer.signCreateGrant(0, 0, List.of(member), LogPosition.getDefaultInstance())
                .getSignature();
    }

    /** Returns the grant for a read of a copy that the leader has commanded. */
    public AccessGrant signCopyGrant(long fileId) {
        return signer.signFileGrant(Scope.READ, fileId, Objects.requireNonNull(latestPosition));
    }

    private void scheduleExpiry() {
        LogPosition position = Objects.requireNonNull(latestPosition);
        if (!isExpiryScheduled && !position.equals(minPosition)) {
            isExpiryScheduled = true;
            loop.schedule(EXPIRY_DELAY.toNanos(), () -> expireGrants(position));
        }
    }

    private void expireGrants(LogPosition position) {
        long silenceNanos = loop.getNanoTime() - lastPositionNanos;
        if (silenceNanos > LEADER_TIMEOUT.toNanos() && silenceNanos < MAX_POSTPONEMENT.toNanos()) {
            loop.schedule(POSTPONEMENT_STEP.toNanos(), () -> expireGrants(position));
            return;
        }
        isExpiryScheduled = false;
        minPosition = position;
        scheduleExpiry();
    }

    private static Failure createDenial(Scope scope, long fileId) {
        return LeaseFsException.createFailure(
                ErrorCode.PERMISSION_DENIED, "the request has no valid %s grant for file %d", scope, fileId);
    }
}
