package io.leasefs.metadata.report;

import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What all storage components of one term share. Every timeout in them runs on {@code leaseClock}. */
public record LeaderScope(
        LeaderTerm term,
        EventLoop loop,
        MetadataState state,
        ServerDirectory directory,
        ReplicaIndex replicas,
        CommandSender commands,
        LongSupplier leaseClock,
        BiConsumer<Edit, Consumer<MetadataResponse>> editProposer) {

    public long getNanos() {
        return leaseClock.getAsLong();
    }

    /** See {@link ReportTiming#getAddedNanos}. */
    public long getAddedHeartbeatNanos() {
        return directory.getTiming().getAddedNanos();
    }

    public void proposeEdit(Edit.Builder edit, Consumer<MetadataResponse> callback) {
        editProposer.accept(edit.build(), callback);
    }

    /** Returns whether the stream's reports are confirmed in this term: its server is a member and is caught up. */
    public boolean isLive(ReportStream stream) {
        return stream.isCaughtUp(term) && stream.getServer().isMember();
    }
}
