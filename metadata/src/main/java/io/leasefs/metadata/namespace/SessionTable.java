package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.SessionRecord;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.UnfencedChunk;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The open sessions, each with the responses to the edits that its client may still retry. */
public final class SessionTable {
    /** From log version 7 on, the sessions beyond {@link Protocols#MAX_SESSIONS} for the tokens that hold few. */
    private static final int RESERVED_SESSION_COUNT = 50_000;

    /** The heap of a recorded response beside its serialized size. */
    private static final int RESPONSE_OVERHEAD_BYTES = 200;

    /** Covers the responses to the concurrent edits of one recording. */
    private static final int EXEMPT_RESPONSE_BYTES = 2048;

    /** Keeps a session's record within one block of an image. */
    private static final int MAX_BYTES_WITH_UNFENCED_CHUNKS = 64 << 20;

    /** In id order, in which sessions are opened and stored. */
    private final Long2ObjectLinkedOpenHashMap<Session> sessions = new Long2ObjectLinkedOpenHashMap<>();

    private final Map<ByteString, Usage> usageByTokenHash = new HashMap<>();
    private long snapshotCount;

    SessionTable() {}

    public int getSessionCount() {
        return sessions.size();
    }

    public boolean hasSession(long sessionId) {
        return sessions.containsKey(sessionId);
    }

    public long[] listSessionIds() {
        return sessions.keySet().toLongArray();
    }

    /** Throws {@code SESSION_EXPIRED} unless the session is open. */
    public void checkSession(long sessionId) throws LeaseFsException {
        if (!hasSession(sessionId)) {
            throw LeaseFsException.create(ErrorCode.SESSION_EXPIRED, "session %d has expired", sessionId);
        }
    }

    /** Returns the hash of the token that opened the session, which is empty for the root token. */
    public ByteString getOwnerTokenHash(long sessionId) throws LeaseFsException {
        checkSession(sessionId);
        return sessions.get(sessionId).ownerTokenHash;
    }

    /** Returns the lease timeout that an open session was granted, or 0 if that was not logged. */
    public long getLeaseTimeoutMillis(long sessionId) {
        return sessions.get(sessionId).leaseTimeoutMillis;
    }

    long[] listOwnedSessionIds(ByteString ownerTokenHash) {
        return sessions.long2ObjectEntrySet().stream()
                .filter(entry -> entry.getValue().ownerTokenHash.equals(ownerTokenHash))
                .mapToLong(Long2ObjectMap.Entry::getLongKey)
                .toArray();
    }

    /** Returns whether an attempt of {@code request} has been applied, and its response is still recorded. */
    public boolean hasResponse(EditRequest request) {
        Session session = sessions.get(request.getSessionId());
        return session != null && session.responses.containsKey(request.getRequestId());
    }

    /**
     * Returns whether {@code request} would add a response to those that its session keeps, although the responses of
     * the session's token take more than {@code limitBytes}. A session's lowest pending edit never does: it releases all
     * earlier responses, and nothing else may be able to.
     */
    public boolean exceedsResponseLimit(EditRequest request, long limitBytes) {
        Session session = sessions.get(request.getSessionId());
        return session != null
                && session.responseBytes > EXEMPT_RESPONSE_BYTES
                && getUsage(session.ownerTokenHash).responseBytes > limitBytes
                && request.getRequestId() != request.getLowestPendingRequestId()
                && session.responses.lastLongKey() >= request.getLowestPendingRequestId()
                && !hasResponse(request);
    }

    /**
     * Throws {@code NO_SPACE} unless a token may open another session. In the reserve, it must hold fewer sessions than
     * remain free, so no token can take more than half of what the others have left.
     */
    void checkCapacity(ByteString ownerTokenHash, int logFormatVersion) throws LeaseFsException {
        Usage usage = usageByTokenHash.get(ownerTokenHash);
        int freeCount = Protocols.MAX_SESSIONS + RESERVED_SESSION_COUNT - sessions.size();
        boolean mayUseReserve =
                logFormatVersion >= LogFormat.VERSION_7 && (usage == null ? 0 : usage.sessionCount) < freeCount;
        if (sessions.size() >= Protocols.MAX_SESSIONS && !mayUseReserve) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE,
                    "the cluster has its limit of %d client sessions; close unused clients, or share one client among many files",
                    Protocols.MAX_SESSIONS);
        }
    }

    void openSession(long sessionId, ByteString ownerTokenHash, long leaseTimeoutMillis) {
        addSession(new Session(sessionId, ownerTokenHash, leaseTimeoutMillis, snapshotCount));
    }

    /** Returns whether the session was open. */
    boolean endSession(long sessionId) {
        Session session = sessions.remove(sessionId);
        if (session == null) {
            return false;
        }
        Usage usage = getUsage(session.ownerTokenHash);
        usage.responseBytes -= session.responseBytes;
        if (--usage.sessionCount == 0) {
            usageByTokenHash.remove(session.ownerTokenHash);
        }
        return true;
    }

    /** Returns the recorded response to {@code request}, or runs {@code edit} and records its response. */
    MetadataResponse applyOnce(EditRequest request, int logFormatVersion, Supplier<MetadataResponse> edit)
            throws LeaseFsException {
        checkSession(request.getSessionId());
        long requestId = request.getRequestId();
        long lowestPendingId = request.getLowestPendingRequestId();
        if (lowestPendingId < 0
                || requestId < lowestPendingId
                || requestId - lowestPendingId >= Protocols.MAX_PENDING_EDITS) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "request_id %d is not among the %d ids from lowest_pending_request_id %d",
                    requestId,
                    Protocols.MAX_PENDING_EDITS,
                    lowestPendingId);
        }
        Session session = sessions.get(request.getSessionId());
        if (requestId < session.lowestPendingRequestId) {
            throw LeaseFsException.create(
                    ErrorCode.OUTCOME_UNKNOWN, "the result of request %d is no longer recorded", requestId);
        }
        MetadataResponse response = session.responses.get(requestId);
        if (response == null) {
            response = edit.get();
            Session writableSession = getWritableSession(session);
            long previousBytes = writableSession.responseBytes;
            writableSession.recordResponse(
                    requestId, limitUnfencedChunks(session, response, logFormatVersion), lowestPendingId);
            getUsage(session.ownerTokenHash).responseBytes += writableSession.responseBytes - previousBytes;
        }
        return response;
    }

    /** Returns {@code response} as {@code session} can record it. */
    private static MetadataResponse limitUnfencedChunks(
            Session session, MetadataResponse response, int logFormatVersion) {
        boolean isSupported = logFormatVersion >= LogFormat.VERSION_7;
        if (response.getEditResult().getUnfencedChunksCount() == 0
                || (isSupported
                        && session.responseBytes + response.getSerializedSize() <= MAX_BYTES_WITH_UNFENCED_CHUNKS)) {
            return response;
        }
        EditResult.Builder result = response.getEditResult().toBuilder().clearUnfencedChunks();
        if (isSupported) {
            result.addUnfencedChunks(UnfencedChunk.getDefaultInstance());
        }
        return response.toBuilder().setEditResult(result).build();
    }

    /**
     * Returns the records as of now, which any thread may read. They are encoded as they are read, and the first later
     * edit of a session copies that session.
     */
    List<SessionRecord> encodeSessions() {
        snapshotCount++;
        return Lists.transform(Arrays.asList(sessions.values().toArray(new Session[0])), Session::encodeSession);
    }

    void loadSession(SessionRecord record) {
        checkArgument(
                record.getRequestIdsCount() == record.getResponsesCount(),
                "session %s has columns of different lengths",
                record.getSessionId());
        var session = new Session(
                record.getSessionId(), record.getOwnerTokenHash(), record.getLeaseTimeoutMillis(), snapshotCount);
        session.lowestPendingRequestId = record.getLowestPendingRequestId();
        for (int index = 0; index < record.getRequestIdsCount(); index++) {
            session.addResponse(record.getRequestIds(index), record.getResponses(index));
        }
        addSession(session);
    }

    private void addSession(Session session) {
        sessions.put(session.id, session);
        Usage usage = getUsage(session.ownerTokenHash);
        usage.sessionCount++;
        usage.responseBytes += session.responseBytes;
    }

    private Usage getUsage(ByteString ownerTokenHash) {
        return usageByTokenHash.computeIfAbsent(ownerTokenHash, _ -> new Usage());
    }

    private Session getWritableSession(Session session) {
        if (session.createdAtSnapshotCount == snapshotCount) {
            return session;
        }
        var copy = new Session(session.id, session.ownerTokenHash, session.leaseTimeoutMillis, snapshotCount);
        copy.responses.putAll(session.responses);
        copy.lowestPendingRequestId = session.lowestPendingRequestId;
        copy.responseBytes = session.responseBytes;
        sessions.replace(session.id, copy);
        return copy;
    }

    /** The sums over the open sessions of one token. */
    private static final class Usage {
        int sessionCount;
        long responseBytes;
    }

    private static final class Session {
        final Long2ObjectAVLTreeMap<MetadataResponse> responses = new Long2ObjectAVLTreeMap<>();
        final long id;
        final ByteString ownerTokenHash;
        final long leaseTimeoutMillis;
        final long createdAtSnapshotCount;
        long lowestPendingRequestId;
        long responseBytes;

        Session(long id, ByteString ownerTokenHash, long leaseTimeoutMillis, long createdAtSnapshotCount) {
            this.id = id;
            this.createdAtSnapshotCount = createdAtSnapshotCount;
            this.ownerTokenHash = ownerTokenHash;
            this.leaseTimeoutMillis = leaseTimeoutMillis;
        }

        void recordResponse(long requestId, MetadataResponse response, long lowestPendingId) {
            addResponse(requestId, response);
            lowestPendingRequestId = Math.max(lowestPendingRequestId, lowestPendingId);
            while (responses.firstLongKey() < lowestPendingRequestId) {
                responseBytes -= estimateHeapBytes(responses.remove(responses.firstLongKey()));
            }
        }

        void addResponse(long requestId, MetadataResponse response) {
            responses.put(requestId, response);
            responseBytes += estimateHeapBytes(response);
        }

        private static int estimateHeapBytes(MetadataResponse response) {
            return RESPONSE_OVERHEAD_BYTES + response.getSerializedSize();
        }

        SessionRecord encodeSession() {
            return SessionRecord.newBuilder()
                    .setSessionId(id)
                    .setOwnerTokenHash(ownerTokenHash)
                    .setLeaseTimeoutMillis(leaseTimeoutMillis)
                    .setLowestPendingRequestId(lowestPendingRequestId)
                    .addAllRequestIds(responses.keySet())
                    .addAllResponses(responses.values())
                    .build();
        }
    }
}
