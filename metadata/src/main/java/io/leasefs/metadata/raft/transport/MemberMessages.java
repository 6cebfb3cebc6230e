package io.leasefs.metadata.raft.transport;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.leasefs.metadata.log.UnsupportedFormatException;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.MemberMessage;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import io.leasefs.protocol.Crc32c;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The wire encoding of the messages between members. */
public final class MemberMessages {
    public static final String SERVICE_NAME = "leasefs.metadata.Member";
    public static final MethodDescriptor<MemberMessage, MemberMessage> EXCHANGE_METHOD = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(MemberMessage.getDefaultInstance()),
                    ProtoUtils.marshaller(MemberMessage.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "Exchange"))
            .build();

    private static final ImmutableMap<String, Message> PROTOTYPES_BY_NAME = Maps.uniqueIndex(
            List.<Message>of(
                    AppendEntriesRequest.getDefaultInstance(),
                    AppendEntriesResponse.getDefaultInstance(),
                    RequestVoteRequest.getDefaultInstance(),
                    RequestVoteResponse.getDefaultInstance(),
                    InstallSnapshotRequest.getDefaultInstance(),
                    InstallSnapshotResponse.getDefaultInstance(),
                    GetFileRequest.getDefaultInstance(),
                    GetFileResponse.getDefaultInstance(),
                    ReadIndexRequest.getDefaultInstance(),
                    ReadIndexResponse.getDefaultInstance(),
                    TimeoutNowRequest.getDefaultInstance(),
                    TimeoutNowResponse.getDefaultInstance(),
                    ErrorResponse.getDefaultInstance(),
                    ProbeRequest.getDefaultInstance(),
                    ProbeResponse.getDefaultInstance()),
            prototype -> prototype.getDescriptorForType().getFullName());

    private MemberMessages() {}

    /** Copies {@code message}, whose buffers JRaft reuses once the request has ended. */
    static MemberMessage encodeMessage(Message message) {
        byte[] body = message.toByteArray();
        return MemberMessage.newBuilder()
                .setTypeName(message.getDescriptorForType().getFullName())
                .setLogFormatVersion(MetadataState.LOG_FORMAT_VERSION)
                .setBody(UnsafeByteOperations.unsafeWrap(body))
                .setBodyCrc32C(Crc32c.computeChecksum(ByteBuffer.wrap(body)))
                .build();
    }

    public static Message decodeMessage(MemberMessage message) throws IOException {
        Message prototype = PROTOTYPES_BY_NAME.get(message.getTypeName());
        if (prototype == null) {
            throw new IOException("unknown member message type");
        }
        if (Crc32c.computeChecksum(message.getBody().asReadOnlyByteBuffer()) != message.getBodyCrc32C()) {
            throw new IOException(message.getTypeName() + " fails its checksum");
        }
        return prototype.getParserForType().parseFrom(message.getBody());
    }

    /** Throws if {@code message} is from a release before 0.3.0, which cannot apply the entries that this one writes. */
    public static void checkRelease(MemberMessage message, String senderName) throws UnsupportedFormatException {
        if (message.getLogFormatVersion() < LogFormat.OLDEST_WRITTEN_VERSION) {
            throw new UnsupportedFormatException(
                    "%s runs a release before 0.3.0; upgrade through 0.3.0, or stop all nodes and start them all on one release"
                            .formatted(senderName));
        }
    }

    public static boolean isDiskError(Message response) {
        return response instanceof ErrorResponse error && error.getErrorCode() == RaftError.EIO.getNumber();
    }

    /** Tells a heartbeat from JRaft's probe of a follower's log, which has empty data. */
    public static boolean isHeartbeat(Message request) {
        return request instanceof AppendEntriesRequest append && append.getEntriesCount() == 0 && !append.hasData();
    }
}
