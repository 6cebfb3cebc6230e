package io.leasefs.metadata.access;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.metadata.audit.Auditor;
import io.leasefs.metadata.namespace.DirectoryInode;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.TokenTable;
import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.security.ClusterSecrets;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.CreateReadLink;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReadDelegation;
import io.leasefs.protocol.wire.RedeemReadLink;
import io.leasefs.protocol.wire.RedeemedAccess;
import io.leasefs.protocol.wire.S3Credentials;
import io.leasefs.protocol.wire.S3Signature;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies {@link ReadDelegation}s. Each token has a signing key, which only metadata servers can compute:
 * it needs the cluster key, which a backup lacks, and the logged salt, which a chunk server lacks.
 *
 * <p>The holder of a link or of a presigned URL can reach the metadata servers too. So the leader, not the gateway,
 * confines a signature to its path and time.
 */
final class Delegations {
    /** How long a redeemed delegation may start reads and fetch the pages of a listing. */
    private static final Duration REDEEMED_VALIDITY = Duration.ofMinutes(5);

    /** How long the download of a redeemed delegation's file may continue after that, and how long an S3 write may last. */
    private static final Duration MAX_TRANSFER_DURATION = Duration.ofDays(1);

    private static final Duration MAX_LINK_VALIDITY = Duration.ofDays(365);
    /**
     * The expiry of a write delegation is a multiple of this. All writes of a key within that time therefore get the same
     * bytes, and share one session.
     */
    private static final Duration WRITE_EXPIRY_STEP = Duration.ofHours(1);

    /** No token's name has a tilde. */
    private static final String WRITE_KEY_SUFFIX = "~write";

    private static final int SIGNATURE_BYTES = 16;
    private static final ByteString TOKEN_PREFIX = ByteString.copyFromUtf8("delegation:");
    private static final BaseEncoding LINK_ENCODING = BaseEncoding.base64Url().omitPadding();

    private final ClusterSecrets secrets;
    private final Auditor auditor;
    private final LongSupplier wallClock;

    Delegations(ClusterSecrets secrets, Auditor auditor, LongSupplier wallClock) {
        this.auditor = auditor;
        this.secrets = secrets;
        this.wallClock = wallClock;
    }

    static boolean isDelegation(ByteString token) {
        return token.startsWith(TOKEN_PREFIX);
    }

    String createLink(MetadataState state, TokenEntry token, CreateReadLink request) throws LeaseFsException {
        if (request.getValidityMillis() <= 0 || request.getValidityMillis() > MAX_LINK_VALIDITY.toMillis()) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "a link's validity must be above 0 and at most %d days, got %d ms",
                    MAX_LINK_VALIDITY.toDays(),
                    request.getValidityMillis());
        }
        FilePath path = FilePath.parse(request.getPath());
        ReadDelegation.Builder link = ReadDelegation.newBuilder()
                .setTokenName(token.record().getName())
                .setPath(path.toString())
                .setPathNameCount(path.names().size())
                .setExpiryMillis(wallClock.getAsLong() + request.getValidityMillis());
        if (request.hasFootageLimit()) {
            // A gateway of an earlier release would ignore the limit.
            if (state.getClusterVersion() < ClusterVersions.VERSION_1) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT, "a link with a time range needs 'admin finalize-upgrade'");
            }
            link.setFootageLimit(request.getFootageLimit());
        }
        return LINK_ENCODING.encode(link.setSignature(computeSignature(state, token, link.build()))
                .clearPath()
                .build()
                .toByteArray());
    }

    RedeemedAccess redeemLink(MetadataState state, RedeemReadLink request) throws LeaseFsException {
        ReadDelegation link;
        FilePath path;
        try {
            link = ReadDelegation.parseFrom(LINK_ENCODING.decode(request.getLink()));
            path = FilePath.parse(request.getPath());
        } catch (InvalidProtocolBufferException | LeaseFsException | IllegalArgumentException _) {
            throw createInvalidSignature();
        }
        String linkPath = path.getPrefix(
                        Math.clamp(link.getPathNameCount(), 0, path.names().size()))
                .toString();
        TokenEntry token =
                verifySignature(state, link.toBuilder().setPath(linkPath).build(), false);
        checkExpiry(link.getExpiryMillis());
        // A clip opens each file of a directory when it gets there. A gateway uses the access for that one download,
        // whereas the link's
        // holder could start others with it.
        boolean isDirectoryDownload =
                isGateway(request.getGatewaySecret()) && state.getNamespace().findPath(path) instanceof DirectoryInode;
        RedeemedAccess.Builder access = createAccess(
                state,
                token,
                path,
                ReadDelegation.Scope.TREE,
                isDirectoryDownload ? MAX_TRANSFER_DURATION : REDEEMED_VALIDITY);
        if (link.hasFootageLimit()) {
            checkGateway(request.getGatewaySecret(), "a link with a time range");
            access.setFootageLimit(link.getFootageLimit());
        }
        return access.build();
    }

    S3Credentials createS3Credentials(MetadataState state, TokenEntry token, boolean canWrite) throws LeaseFsException {
        // A gateway of an earlier release cannot write, and a metadata server of one cannot log an object.
        if (canWrite && state.getClusterVersion() < ClusterVersions.VERSION_1) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "S3 keys that can write need 'admin finalize-upgrade'");
        }
        return S3Credentials.newBuilder()
                .setAccessKeyId(token.record().getName() + (canWrite ? WRITE_KEY_SUFFIX : ""))
                .setSecretAccessKey(HexFormat.of().formatHex(deriveKey(state, token, canWrite ? "s3-write" : "s3")))
                .build();
    }

    RedeemedAccess redeemS3Signature(MetadataState state, S3Signature signature) throws LeaseFsException {
        String keyId = signature.getAccessKeyId();
        boolean canWrite = keyId.endsWith(WRITE_KEY_SUFFIX);
        String tokenName = canWrite ? keyId.substring(0, keyId.length() - WRITE_KEY_SUFFIX.length()) : keyId;
        if (findToken(state, tokenName) == null) {
            throw LeaseFsException.fromFailure(Failure.newBuilder()
                    .setCode(ErrorCode.UNAUTHENTICATED)
                    .setMessage("the access key id names an unknown or revoked token")
                    .setIsAccessKeyUnknown(true)
                    .build());
        }
        TokenEntry token = findSigner(state, tokenName);
        String secretKey = createS3Credentials(state, token, canWrite).getSecretAccessKey();
        if (!SignedS3Request.isAuthentic(signature, secretKey)) {
            throw createInvalidSignature();
        }
        Authorizer.checkNotSuspended(state, token);
        SignedS3Request request = SignedS3Request.parseSignature(signature, wallClock.getAsLong());
        checkExpiry(request.expiryMillis());
        FilePath path = request.path();
        List<String> bucketNames = token.prefixes().stream()
                .map(prefix -> prefix.isRoot() ? "" : prefix.names().getFirst())
                .distinct()
                .sorted()
                .toList();
        boolean isBucketMissing =
                !path.isRoot() && !(state.getNamespace().findPath(path.getPrefix(1)) instanceof DirectoryInode);
        if (request.kind() != SignedS3Request.Kind.READ) {
            if (!canWrite) {
                Failure refusal = LeaseFsException.createFailure(
                        ErrorCode.PERMISSION_DENIED,
                        "permission denied: these keys only read; `leasefs s3-credentials --write` prints keys that can write");
                MetadataRequest.Builder edit = MetadataRequest.newBuilder();
                edit.getEditBuilder().getObjectBuilder().setPath(path.toString());
                auditor.recordRefusal(state, tokenName, edit.build(), refusal);
                throw LeaseFsException.fromFailure(refusal);
            }
            boolean isOwnBucket = !path.isRoot()
                    && (token.coversAllPaths()
                            || bucketNames.contains(path.names().getFirst()));
            return createWriteAccess(state, token, signature, request, secretKey)
                    .setIsBucketMissing(isOwnBucket && isBucketMissing)
                    .addAllBucketNames(bucketNames)
                    .build();
        }
        // The tools that write ask for their bucket first, which any permission allows.
        if (!canWrite) {
            Authorizer.checkPermission(token, Permission.READ);
        }
        return createAccess(
                        state,
                        token,
                        path,
                        request.isObject() ? ReadDelegation.Scope.FILE : ReadDelegation.Scope.LISTING,
                        REDEEMED_VALIDITY)
                .setIsBucketMissing(token.coversPath(path) && isBucketMissing)
                .addAllBucketNames(request.isObject() ? List.of() : bucketNames)
                .build();
    }

    /**
     * Only a gateway gets this access, and performs the one signed operation with it. It sees the signed header of a key's
     * holder as it would see a token. A presigned URL is meant for others, so its access is confined to its path.
     */
    private RedeemedAccess.Builder createWriteAccess(
            MetadataState state, TokenEntry token, S3Signature signature, SignedS3Request request, String secretKey)
            throws LeaseFsException {
        checkGateway(signature.getGatewaySecret(), "an S3 write");
        boolean isPresigned = request.kind() == SignedS3Request.Kind.PRESIGNED_WRITE;
        long stepMillis = WRITE_EXPIRY_STEP.toMillis();
        RedeemedAccess.Builder access = signAccess(
                        state,
                        token,
                        ReadDelegation.newBuilder()
                                .setPath(isPresigned ? request.path().toString() : "/")
                                .setScope(ReadDelegation.Scope.S3_WRITE)
                                .setExpiryMillis((wallClock.getAsLong() / stepMillis + 1) * stepMillis
                                        + MAX_TRANSFER_DURATION.toMillis()))
                .setCanOverwrite(Permission.WRITE.isHeldBy(token.record()));
        if (!isPresigned && SignedS3Request.hasSignedChunks(signature)) {
            access.setChunkSigningKey(ByteString.copyFrom(SignedS3Request.deriveSigningKey(signature, secretKey)));
        }
        return access;
    }

    /** Returns the hash of the token that has signed an authenticated delegation, which is empty for the root token. */
    static ByteString getSignerHash(MetadataState state, ByteString delegationBytes) {
        try {
            return findSigner(state, parseDelegation(delegationBytes).getTokenName())
                    .record()
                    .getSecretHash();
        } catch (LeaseFsException error) {
            throw new IllegalArgumentException("the delegation was not authenticated", error);
        }
    }

    /** Returns the token that has signed a delegation, or null unless the signature is valid. */
    @Nullable
    TokenEntry findAuthenticSigner(MetadataState state, ByteString delegationBytes) {
        try {
            return verifySignature(state, parseDelegation(delegationBytes), true);
        } catch (LeaseFsException _) {
            return null;
        }
    }

    /** Returns the token of the delegation in {@code request}, if the delegation covers it. The token must too. */
    TokenEntry authenticateRequest(MetadataState state, MetadataRequest request) throws LeaseFsException {
        ReadDelegation delegation = parseDelegation(request.getToken());
        TokenEntry token = verifySignature(state, delegation, true);
        if (delegation.getScope() == ReadDelegation.Scope.S3_WRITE) {
            checkExpiry(delegation.getExpiryMillis());
            if (!isS3WriteRequest(request)) {
                throw createUncoveredRequest();
            }
            FilePath path = FilePath.parse(delegation.getPath());
            return path.isRoot()
                    ? token
                    : new TokenEntry(token.record(), token.coversPath(path) ? List.of(path) : List.of());
        }
        long fileId = request.hasReportBadReplica()
                ? request.getReportBadReplica().getFileId()
                : request.getListChunks().getFileId();
        boolean isOwnFile = fileId != 0 && fileId == delegation.getFileId();
        checkExpiry(delegation.getExpiryMillis() + (isOwnFile ? MAX_TRANSFER_DURATION.toMillis() : 0));
        if (request.getListChunks().getAcceptsReplaced()
                || (!isOwnFile && !coversRequest(state, delegation, request, fileId))) {
            throw createUncoveredRequest();
        }
        return token;
    }

    /** The steps of S3's operations, and the upkeep of a session and its leases. They include no rename and no permanent deletion. */
    private static boolean isS3WriteRequest(MetadataRequest request) throws LeaseFsException {
        if (request.hasOpenSession()
                || request.hasStatPath()
                || request.hasListParts()
                || request.hasListMultipartUploads()
                || request.hasReportBadReplica()
                || (request.hasListChunks() && !request.getListChunks().getAcceptsReplaced())
                || request.getEdit().hasObject()
                || request.getEdit().getCreate().hasObject()) {
            return true;
        }
        List<Access> requirements = AccessPolicy.listRequiredAccess(request);
        return !requirements.isEmpty()
                && requirements.stream()
                        .allMatch(access -> access instanceof Access.ToSession || access instanceof Access.ToLease);
    }

    private static ReadDelegation parseDelegation(ByteString token) throws LeaseFsException {
        try {
            return ReadDelegation.parseFrom(token.substring(TOKEN_PREFIX.size()));
        } catch (InvalidProtocolBufferException _) {
            throw createInvalidSignature();
        }
    }

    private boolean isGateway(ByteString gatewaySecret) {
        return MessageDigest.isEqual(
                ClusterSecrets.deriveGatewaySecret(secrets.rootTokenHash()).toByteArray(), gatewaySecret.toByteArray());
    }

    private void checkGateway(ByteString gatewaySecret, String subject) throws LeaseFsException {
        if (!isGateway(gatewaySecret)) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED, "permission denied: %s works only at a gateway", subject);
        }
    }

    private static LeaseFsException createUncoveredRequest() {
        return LeaseFsException.create(
                ErrorCode.PERMISSION_DENIED, "permission denied: the signature does not cover this request");
    }

    private static boolean coversRequest(
            MetadataState state, ReadDelegation delegation, MetadataRequest request, long fileId)
            throws LeaseFsException {
        ReadDelegation.Scope scope = delegation.getScope();
        FilePath path;
        if (request.hasStatPath()) {
            path = FilePath.parse(request.getStatPath());
        } else if (request.hasList() && scope != ReadDelegation.Scope.FILE) {
            path = FilePath.parse(request.getList().getPath());
        } else if (request.hasListFootage() && scope == ReadDelegation.Scope.TREE) {
            path = FilePath.parse(request.getListFootage().getPath());
        } else if ((request.hasListChunks() || request.hasReportBadReplica())
                && (scope != ReadDelegation.Scope.LISTING
                        || request.getListChunks().getIsStatusOnly())) {
            path = fileId == 0
                    ? FilePath.parse(request.getListChunks().getPath())
                    : Authorizer.findFilePath(state, fileId);
        } else {
            return false;
        }
        FilePath coveredPath = FilePath.parse(delegation.getPath());
        return path != null
                && (scope == ReadDelegation.Scope.FILE ? path.equals(coveredPath) : path.startsWith(coveredPath));
    }

    private RedeemedAccess.Builder createAccess(
            MetadataState state, TokenEntry token, FilePath path, ReadDelegation.Scope scope, Duration validity) {
        ReadDelegation.Builder delegation = ReadDelegation.newBuilder()
                .setPath(path.toString())
                .setScope(scope)
                .setExpiryMillis(wallClock.getAsLong() + validity.toMillis());
        if (scope != ReadDelegation.Scope.LISTING
                && token.coversPath(path)
                && state.getNamespace().findPath(path) instanceof FileInode file) {
            delegation.setFileId(file.id());
        }
        return signAccess(state, token, delegation);
    }

    private RedeemedAccess.Builder signAccess(
            MetadataState state, TokenEntry token, ReadDelegation.Builder delegation) {
        delegation.setTokenName(token.record().getName()).setIsRedeemed(true);
        delegation.setSignature(computeSignature(state, token, delegation.build()));
        return RedeemedAccess.newBuilder()
                .setToken(TOKEN_PREFIX.concat(delegation.build().toByteString()));
    }

    private TokenEntry verifySignature(MetadataState state, ReadDelegation delegation, boolean isRedeemed)
            throws LeaseFsException {
        TokenEntry token = findSigner(state, delegation.getTokenName());
        if (delegation.getIsRedeemed() != isRedeemed
                || !MessageDigest.isEqual(
                        computeSignature(state, token, delegation).toByteArray(),
                        delegation.getSignature().toByteArray())) {
            throw createInvalidSignature();
        }
        Authorizer.checkNotSuspended(state, token);
        return token;
    }

    private static @Nullable TokenEntry findToken(MetadataState state, String tokenName) {
        return tokenName.equals(TokenTable.ROOT_TOKEN_NAME)
                ? Authorizer.ROOT_TOKEN
                : state.getTokens().findTokenByName(tokenName);
    }

    private static TokenEntry findSigner(MetadataState state, String tokenName) throws LeaseFsException {
        TokenEntry token = findToken(state, tokenName);
        if (token == null || state.getTokens().getSigningSalt().isEmpty()) {
            throw createInvalidSignature();
        }
        return token;
    }

    private ByteString computeSignature(MetadataState state, TokenEntry token, ReadDelegation delegation) {
        byte[] signedBytes = delegation.toBuilder().clearSignature().build().toByteArray();
        return ByteString.copyFrom(
                Hashing.hmacSha256(deriveKey(state, token, "delegation"))
                        .hashBytes(signedBytes)
                        .asBytes(),
                0,
                SIGNATURE_BYTES);
    }

    /** A later token of the same name has another hash, and so other keys. */
    private byte[] deriveKey(MetadataState state, TokenEntry token, String purpose) {
        ByteString tokenHash = token.equals(Authorizer.ROOT_TOKEN)
                ? secrets.rootTokenHash()
                : token.record().getSecretHash();
        return secrets.grantSigner()
                .deriveKey(
                        state.getTokens().getSigningSalt().concat(tokenHash).concat(ByteString.copyFromUtf8(purpose)));
    }

    private void checkExpiry(long expiryMillis) throws LeaseFsException {
        if (wallClock.getAsLong() > expiryMillis) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: the signature expired at %s",
                    Instant.ofEpochMilli(expiryMillis));
        }
    }

    private static LeaseFsException createInvalidSignature() {
        return LeaseFsException.create(
                ErrorCode.UNAUTHENTICATED,
                "the signature is not valid for this request, or its token is unknown or revoked");
    }
}
