package io.leasefs.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.AccessGrant.Scope;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs and verifies {@link AccessGrant}s with HMAC-SHA256, truncated to 128 bits. Thread-safe. */
public final class GrantSigner {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int DIGEST_BYTES = 16;

    @SuppressWarnings("ThreadLocalUsage") // A process has one signer, and its key is not a constant.
    private final ThreadLocal<Mac> threadMac;

    public GrantSigner(Token clusterKey) {
        var key = new SecretKeySpec(clusterKey.revealBytes().toByteArray(), ALGORITHM);
        this.threadMac = ThreadLocal.withInitial(() -> createMac(key));
    }

    /** Returns a grant of scope {@code QUERY} or {@code READ}. */
    public AccessGrant signFileGrant(Scope scope, long fileId, LogPosition position) {
        return signGrant(fileId, createGrant(scope, position));
    }

    /** Returns a grant that is valid only for {@code members}, so that a writer cannot make a head connect elsewhere. */
    public AccessGrant signCreateGrant(long fileId, long epoch, List<ServerEndpoint> members, LogPosition position) {
        return signGrant(
                fileId, createGrant(Scope.CREATE, position).setPipelineDigest(computePipelineDigest(epoch, members)));
    }

    /** Returns the grant with which a member passes a verified {@code create} to the next member. */
    public AccessGrant signForwardGrant(CreateReplica create) {
        return signGrant(create.getFileId(), create.getGrant().toBuilder().setScope(Scope.FORWARD));
    }

    /** Returns a secret that depends on the cluster key and {@code input}. No grant has the same signed bytes. */
    public byte[] deriveKey(ByteString input) {
        return threadMac
                .get()
                .doFinal(Hashing.sha512().hashBytes(input.toByteArray()).asBytes());
    }

    public boolean isAuthentic(AccessGrant grant, long fileId) {
        return MessageDigest.isEqual(
                computeSignature(fileId, grant), grant.getSignature().toByteArray());
    }

    public static ByteString computePipelineDigest(long epoch, List<ServerEndpoint> members) {
        Hasher hasher = Hashing.sha256().newHasher().putLong(epoch);
        for (ServerEndpoint member : members) {
            byte[] address = member.getAddress().getBytes(UTF_8);
            hasher.putLong(member.getStorageId())
                    .putLong(member.getBootId())
                    .putInt(address.length)
                    .putBytes(address);
        }
        return ByteString.copyFrom(hasher.hash().asBytes(), 0, DIGEST_BYTES);
    }

    private static AccessGrant.Builder createGrant(Scope scope, LogPosition position) {
        return AccessGrant.newBuilder()
                .setScope(scope)
                .setGeneration(position.getGeneration())
                .setLogIndex(position.getIndex());
    }

    private AccessGrant signGrant(long fileId, AccessGrant.Builder grant) {
        return grant.setSignature(ByteString.copyFrom(computeSignature(fileId, grant.build())))
                .build();
    }

    private byte[] computeSignature(long fileId, AccessGrant grant) {
        Mac mac = threadMac.get();
        mac.update(ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES)
                .putLong(fileId)
                .putLong(grant.getLogIndex())
                .putInt(grant.getGeneration())
                .putInt(grant.getScopeValue())
                .array());
        return Arrays.copyOf(mac.doFinal(grant.getPipelineDigest().toByteArray()), DIGEST_BYTES);
    }

    private static Mac createMac(SecretKeySpec key) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("every Java platform provides " + ALGORITHM, error);
        }
    }
}
