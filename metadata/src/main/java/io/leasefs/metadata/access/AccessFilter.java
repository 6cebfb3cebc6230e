package io.leasefs.metadata.access;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.audit.Auditor;
import io.leasefs.metadata.log.ReadBatcher;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.FeedDirectories;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.MultipartUploads;
import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.security.ClusterSecrets;
import io.leasefs.protocol.security.GrantSigner;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.AccessGrant.Scope;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.RedeemedAccess;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only way from a client's connection to the request handlers. It refuses what the request's token does not
 * permit, and adds grants to the responses. Confined to the server's loop.
 */
public final class AccessFilter {
    private final Supplier<MetadataState> stateSupplier;
    private final Consumer<Consumer<MetadataResponse>> stateConfirmer;
    private final AuthorizedRequestHandler requestHandler;
    private final Authorizer authorizer;
    private final GrantSigner grantSigner;
    private final Delegations delegations;
    private final Auditor auditor;
    private final ReadBatcher readBatcher;
    private final TokenConnectionLimit connectionLimit;

    /** {@code stateConfirmer} calls back with a success once the state is known to hold every committed edit. */
    public AccessFilter(
            ClusterSecrets secrets,
            Auditor auditor,
            TokenConnectionLimit connectionLimit,
            ReadBatcher readBatcher,
            LongSupplier wallClock,
            Supplier<MetadataState> stateSupplier,
            Consumer<Consumer<MetadataResponse>> stateConfirmer,
            AuthorizedRequestHandler requestHandler) {
        this.stateSupplier = stateSupplier;
        this.stateConfirmer = stateConfirmer;
        this.requestHandler = requestHandler;
        this.authorizer = new Authorizer(secrets.rootTokenHash());
        this.grantSigner = secrets.grantSigner();
        this.auditor = auditor;
        this.readBatcher = readBatcher;
        this.connectionLimit = connectionLimit;
        this.delegations = new Delegations(secrets, auditor, wallClock);
    }

    /** Answers a request that arrived on {@code connection} exactly once, inline or later. */
    public void handleRequest(Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        if (request.hasPing()) {
            // A known token authenticates the connection even on a follower: during an election every client pings
            // every server, which exceeds the limit on unauthenticated sockets.
            TokenEntry token = authorizer.findToken(stateSupplier.get(), request.getToken());
            Failure limitRefusal = token == null
                    ? null
                    : connectionLimit.admitConnection(connection, token.record().getName());
            if (limitRefusal != null) {
                callback.accept(Responses.wrapFailure(limitRefusal));
                return;
            }
            // Only the leader knows every token, and a ping is how a client finds it.
            requestHandler.handleRequest(connection, request, callback);
            return;
        }
        if (request.hasRedeemReadLink() || request.hasRedeemS3Signature()) {
            stateConfirmer.accept(confirmation ->
                    callback.accept(confirmation.hasFailure() ? confirmation : redeemSignature(connection, request)));
            return;
        }
        if (isServedByAnyServer(request) && hasRevocableToken(request)) {
            // A follower or a deposed leader would otherwise accept a token whose revocation it has not applied.
            readBatcher.awaitReadBarrier(isConfirmed -> {
                if (isConfirmed) {
                    authorizeAndForward(connection, request, callback);
                } else {
                    callback.accept(createStaleTokenRefusal("this server reaches no leader"));
                }
            });
            return;
        }
        authorizeAndForward(connection, request, callback);
    }

    public static MetadataResponse createStaleTokenRefusal(String reason) {
        return Responses.wrapFailure(LeaseFsException.createFailure(
                ErrorCode.NOT_LEADER, "%s, and may lack this token's revocation; use the root token", reason));
    }

    private static boolean isServedByAnyServer(MetadataRequest request) {
        return request.hasGetStatus()
                || request.getAdmin().hasReadAudit()
                || request.getAdmin().hasForgetGatewayName();
    }

    private boolean hasRevocableToken(MetadataRequest request) {
        TokenEntry token = authorizer.findToken(stateSupplier.get(), request.getToken());
        return token != null && !token.equals(Authorizer.ROOT_TOKEN);
    }

    private void authorizeAndForward(
            Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        Failure refusal = tryForwardRequest(connection, request, callback);
        if (refusal == null) {
            return;
        }
        // A follower or a deposed leader may lack the token, the session or the file, so its refusal is not final.
        stateConfirmer.accept(confirmation -> {
            Failure finalFailure = confirmation.hasFailure()
                    ? addRefusal(confirmation.getFailure(), refusal)
                    : tryForwardRequest(connection, request, callback);
            if (finalFailure != null) {
                recordRefusal(request, finalFailure);
                callback.accept(Responses.wrapFailure(finalFailure));
            }
        });
    }

    private void recordRefusal(MetadataRequest request, Failure failure) {
        MetadataState state = stateSupplier.get();
        TokenEntry token = Delegations.isDelegation(request.getToken())
                ? delegations.findAuthenticSigner(state, request.getToken())
                : authorizer.findToken(state, request.getToken());
        if (token != null) {
            auditor.recordRefusal(state, token.record().getName(), request, failure);
        }
    }

    /** Forwards or answers the request and returns null, or returns a refusal that depends on the state. */
    private @Nullable Failure tryForwardRequest(
            Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        TokenEntry token;
        try {
            token = Delegations.isDelegation(request.getToken())
                    ? delegations.authenticateRequest(stateSupplier.get(), request)
                    : authorizer.authenticateRequest(stateSupplier.get(), request);
            Failure limitRefusal =
                    connectionLimit.admitConnection(connection, token.record().getName());
            if (limitRefusal != null) {
                callback.accept(Responses.wrapFailure(limitRefusal));
                return null;
            }
            Authorizer.authorizeRequest(stateSupplier.get(), token, request);
        } catch (LeaseFsException | RuntimeException error) {
            return Responses.convertToFailure(error);
        }
        if (request.hasListChunks() || request.hasAllocate() || request.hasFirstAllocation()) {
            // The grant's log position is read before the request is served: a revocation that is applied before the
            // response must have a later position than the grant.
            LogPosition position = stateSupplier.get().getAppliedPosition();
            requestHandler.handleRequest(
                    connection, request, response -> callback.accept(addGrant(request, response, position)));
        } else if (request.hasCreateReadLink() || request.hasGetS3Credentials() || request.hasGetS3WriteCredentials()) {
            requestHandler.handleRequest(
                    connection,
                    request,
                    response -> callback.accept(response.hasFailure() ? response : createCredentials(token, request)));
        } else if (request.hasListFeedDirectories()) {
            requestHandler.handleRequest(
                    connection,
                    request,
                    response ->
                            callback.accept(response.hasFailure() ? response : listFeedDirectories(token, request)));
        } else if (request.hasListFeeds() && Permission.ADMIN.isHeldBy(token.record())) {
            requestHandler.handleRequest(
                    connection,
                    request,
                    response -> callback.accept(response.hasFailure() ? response : addSourcePaths(response)));
        } else if (request.hasListQuotasAfterDirectoryId()) {
            requestHandler.handleRequest(
                    connection,
                    request,
                    response -> callback.accept(response.hasFailure() ? response : listQuotas(token, request)));
        } else if (request.hasListMultipartUploads() || request.hasListParts()) {
            requestHandler.handleRequest(
                    connection,
                    request,
                    response ->
                            callback.accept(response.hasFailure() ? response : listMultipartUploads(token, request)));
        } else if (request.hasAdmin()) {
            requestHandler.handleRequest(
                    connection,
                    request,
                    auditor.observeCommand(stateSupplier.get(), token.record().getName(), request, callback));
        } else if (request.hasGetStatus() && !(token.record().getCanRead() && token.coversAllPaths())) {
            requestHandler.handleRequest(connection, request, response -> callback.accept(restrictStatus(response)));
        } else {
            requestHandler.handleRequest(connection, request, callback);
        }
        return null;
    }

    private MetadataResponse listFeedDirectories(TokenEntry token, MetadataRequest request) {
        return Responses.computeResponse(() -> {
            Authorizer.checkPermission(token, Permission.READ);
            return MetadataResponse.newBuilder()
                    .setFeedDirectoryPage(FeedDirectories.listDirectories(
                            stateSupplier.get(), token, request.getListFeedDirectories()))
                    .build();
        });
    }

    /** Many cameras have their secret in the path of the source, so no other token gets it. */
    private MetadataResponse addSourcePaths(MetadataResponse response) {
        return Responses.computeResponse(() -> {
            MetadataResponse.Builder result = response.toBuilder();
            for (FeedStatus.Builder status : result.getFeedPageBuilder().getFeedsBuilderList()) {
                IngestFeed feed = stateSupplier
                        .get()
                        .getIngestTable()
                        .findFeed(status.getDefinition().getDirectory());
                if (feed != null) {
                    status.setRedactedSource(
                            FeedDefinitions.parseSource(feed.getDefinition()).formatForAdmin());
                }
            }
            return result.build();
        });
    }

    private MetadataResponse listQuotas(TokenEntry token, MetadataRequest request) {
        return Responses.computeResponse(() -> MetadataResponse.newBuilder()
                .setQuotaPage(stateSupplier
                        .get()
                        .getNamespace()
                        .getQuotas()
                        .listQuotas(request.getListQuotasAfterDirectoryId(), token))
                .build());
    }

    /** Without the read permission, a token learns only of its own uploads. */
    private MetadataResponse listMultipartUploads(TokenEntry token, MetadataRequest request) {
        MultipartUploads uploads = stateSupplier.get().getNamespace().getMultipartUploads();
        ByteString ownerTokenHash =
                Permission.READ.isHeldBy(token.record()) ? null : token.record().getSecretHash();
        MetadataResponse.Builder response = MetadataResponse.newBuilder();
        return Responses.computeResponse(() -> request.hasListParts()
                ? response.setPartPage(uploads.listParts(request.getListParts(), ownerTokenHash))
                        .build()
                : response.setMultipartUploadPage(
                                uploads.listUploads(request.getListMultipartUploads(), ownerTokenHash))
                        .build());
    }

    private MetadataResponse createCredentials(TokenEntry token, MetadataRequest request) {
        MetadataState state = stateSupplier.get();
        return Responses.computeResponse(() -> {
            boolean canWrite = request.hasGetS3WriteCredentials();
            Authorizer.checkPermission(token, canWrite ? Permission.RECORD : Permission.READ);
            MetadataResponse.Builder response = MetadataResponse.newBuilder();
            return request.hasCreateReadLink()
                    ? response.setReadLink(delegations.createLink(state, token, request.getCreateReadLink()))
                            .build()
                    : response.setS3Credentials(delegations.createS3Credentials(state, token, canWrite))
                            .build();
        });
    }

    private MetadataResponse redeemSignature(Connection<?> connection, MetadataRequest request) {
        return Responses.computeResponse(() -> {
            RedeemedAccess access = request.hasRedeemReadLink()
                    ? delegations.redeemLink(stateSupplier.get(), request.getRedeemReadLink())
                    : delegations.redeemS3Signature(stateSupplier.get(), request.getRedeemS3Signature());
            // All signatures share the empty name, which no token has.
            Failure limitRefusal = connectionLimit.admitConnection(connection, "");
            return limitRefusal != null
                    ? Responses.wrapFailure(limitRefusal)
                    : MetadataResponse.newBuilder().setRedeemedAccess(access).build();
        });
    }

    private MetadataResponse addGrant(MetadataRequest request, MetadataResponse response, LogPosition position) {
        MetadataResponse.Builder result = response.toBuilder();
        if (response.hasChunkList()) {
            Scope scope = request.getListChunks().getIsStatusOnly() ? Scope.QUERY : Scope.READ;
            long fileId = response.getChunkList().getStatus().getInodeId();
            result.setChunkList(
                    response.getChunkList().toBuilder().setGrant(grantSigner.signFileGrant(scope, fileId, position)));
        } else if (response.hasPipeline()) {
            signPipeline(result.getPipelineBuilder(), request.getAllocate().getLease(), position);
        } else if (response.hasFirstPipeline()) {
            signPipeline(
                    result.getFirstPipelineBuilder(),
                    response.getEditResult().getLease().getLease(),
                    position);
        }
        return result.build();
    }

    private void signPipeline(Pipeline.Builder pipeline, FileLease lease, LogPosition position) {
        pipeline.setGrant(
                grantSigner.signCreateGrant(lease.getFileId(), lease.getEpoch(), pipeline.getMembersList(), position));
        pipeline.getLaterPipelinesBuilderList().forEach(other -> signPipeline(other, lease, position));
        pipeline.getStandbyPipelinesBuilderList().forEach(other -> signPipeline(other, lease, position));
    }

    /** Copies only the leader's address and the capacities, because other fields may name any file. */
    private static MetadataResponse restrictStatus(MetadataResponse response) {
        if (!response.hasClusterStatus()) {
            return response;
        }
        ClusterStatus status = response.getClusterStatus();
        ClusterStatus.Builder result = ClusterStatus.newBuilder();
        result.getServerBuilder()
                .setAddress(status.getServer().getAddress())
                .setIsLeader(status.getServer().getIsLeader())
                .setLeaderAddress(status.getServer().getLeaderAddress())
                .setTerm(status.getServer().getTerm());
        for (ChunkServerStatus server : status.getStorage().getServersList()) {
            result.getStorageBuilder()
                    .addServersBuilder()
                    .setName(server.getName())
                    .setState(server.getState())
                    .setCapacityBytes(server.getCapacityBytes())
                    .setUsedBytes(server.getUsedBytes())
                    .setAvailableBytes(server.getAvailableBytes());
        }
        return MetadataResponse.newBuilder()
                .setClusterStatus(result.setIsRestricted(true))
                .build();
    }

    /** Requests that any server answers are not retried at the leader, so their callers need the reason. */
    private static Failure addRefusal(Failure failure, Failure refusal) {
        return failure.toBuilder()
                .setMessage("%s (in its own state: %s)".formatted(failure.getMessage(), refusal.getMessage()))
                .build();
    }
}
