package io.leasefs.metadata.log;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.ReadBackup;
import java.util.List;
import java.util.function.Consumer;

/**
 * One member's handle on the replicated log. Methods are called on the metadata event loop, and callbacks run
 * there later, never inline. The log decides when to write images and purge entries.
 */
public interface EditLog {
    /**
     * Proposes an entry, which is appended only while this member leads in {@code term}. Success shows as
     * {@link LogStateMachine#applyEntry}. Entries proposed in one term are applied in order, though any may be
     * missing.
     *
     * @param onFailure gets {@code NOT_LEADER} or {@code UNAVAILABLE} if the entry may or may not commit, and
     *     {@code NO_SPACE} if it was refused and never will
     */
    void appendEntry(long term, ByteString entry, Consumer<Failure> onFailure);

    /**
     * Passes true once a quorum has confirmed the leader after this call began, and the state machine has applied
     * every entry that was committed before it began. Passes false if that fails or times out.
     */
    void awaitReadBarrier(Consumer<Boolean> callback);

    /** Returns whether the log's remaining space is kept for edits that create no file, directory or chunk. */
    default boolean isOutOfSpace() {
        return false;
    }

    /** Returns the highest log format version that every member has confirmed to this leader, or 0. */
    default int getCommonFormatVersion() {
        return LogFormat.CURRENT_VERSION;
    }

    /** Returns the address of the member that this one believes to lead, or the empty string. */
    String getLeaderAddress();

    /** Returns the address, leader address, term, members and alerts of this member. */
    MetadataServerStatus getStatus();

    /** Lets this member vote although too few members have answered its vote gate. */
    void overrideVoteGate();

    /** Keeps members that hold lost entries from bringing them back, and calls back. It may change the leader. */
    default void fenceLostEntries(Runnable callback) {
        callback.run();
    }

    /** Returns the latest membership that this member knows, as the same instance until it changes. */
    Membership getMembership();

    /** Calls back once this leader has asked the member at {@code address} to start an election. */
    void transferLeadership(String address, Consumer<MetadataResponse> callback);

    /** Calls back once this leader has committed {@code addresses}. After a failure the change may still commit. */
    void setMembers(List<String> addresses, Consumer<MetadataResponse> callback);

    /** Ends any earlier backup, and answers with the first part of {@code image}. */
    void startBackup(ReadBackup request, FrozenImage image, Consumer<MetadataResponse> callback);

    void readBackupPart(ReadBackup request, Consumer<MetadataResponse> callback);
}
