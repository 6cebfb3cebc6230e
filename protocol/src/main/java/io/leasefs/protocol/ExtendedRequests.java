package io.leasefs.protocol;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.Set;

/**
 * Makes a leader of release 0.1.0 refuse the requests that it would misread. Protobuf skips unknown fields, so that
 * leader would apply a conditional edit without its condition.
 */
public final class ExtendedRequests {
    private static final Set<String> UNKNOWN_REQUEST_MESSAGES =
            Set.of("the request has no known type", "the edit has no known operation");

    private ExtendedRequests() {}

    public static MetadataRequest wrapRequest(MetadataRequest request) {
        if (!isExtended(request)) {
            return request;
        }
        return MetadataRequest.newBuilder()
                .setCallId(request.getCallId())
                .setToken(request.getToken())
                .setExtendedRequest(request.toBuilder().clearCallId().clearToken())
                .build();
    }

    public static MetadataRequest unwrapRequest(MetadataRequest request) {
        if (!request.hasExtendedRequest()) {
            return request;
        }
        return request.getExtendedRequest().toBuilder()
                .setCallId(request.getCallId())
                .setToken(request.getToken())
                .build();
    }

    /** Replaces an old leader's error for an unknown request by an error that asks to upgrade the metadata servers. */
    public static MetadataResponse explainRefusal(MetadataResponse response) {
        if (response.getFailure().getCode() != ErrorCode.INVALID_ARGUMENT
                || !UNKNOWN_REQUEST_MESSAGES.contains(response.getFailure().getMessage())) {
            return response;
        }
        return response.toBuilder()
                .setFailure(LeaseFsException.createFailure(
                        ErrorCode.UNAVAILABLE,
                        "the leader runs an older release without this operation; upgrade all metadata servers first"))
                .build();
    }

    private static boolean isExtended(MetadataRequest request) {
        CreateFile create = request.getEdit().getCreate();
        return create.getKeepIncomplete()
                || create.getReplaceManifest()
                || create.hasPrecondition()
                || create.getResumable()
                || create.hasUploadLength()
                || create.hasFeedOwner()
                || request.getEdit().getDelete().hasPrecondition()
                || request.getAdmin().getCreateToken().getCanRecord();
    }
}
