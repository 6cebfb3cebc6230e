package io.leasefs.client.write;

import io.leasefs.protocol.pipeline.PipelinePool;
import io.leasefs.protocol.pipeline.QueryStream;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members of a pipeline that is getting late what they hold, to find out which one is slow. Without this all
 * three are suspects, and in a small cluster every other pipeline contains one of them.
 */
final class PipelineProbe {
    private final List<ServerEndpoint> members;
    private final List<QueryStream> streams = new ArrayList<>();
    private final @Nullable Progress[] durableProgress;

    PipelineProbe(PipelinePool pool, CreateReplica replica) {
        this.members = replica.getMembersList();
        this.durableProgress = new Progress[members.size()];
        QueryReplica query = QueryReplica.newBuilder()
                .setFileId(replica.getFileId())
                .setChunkIndex(replica.getChunkIndex())
                .setPipelineId(replica.getPipelineId())
                .build();
        for (int index = 0; index < members.size(); index++) {
            int memberIndex = index;
            streams.add(pool.openQueryStream(members.get(index), query, new QueryStream.Listener() {
                @Override
                public void onView(ReplicaView view) {
                    durableProgress[memberIndex] = view.getDurable();
                }

                @Override
                public void onFailure(Failure failure) {
                    // A member without an answer is a suspect.
                }
            }));
        }
    }

    /**
     * Returns the members that hold nothing after the acknowledged packets, up to the first one that has not answered:
     * those behind it may never have received the packets. If that is every member, no server stands out and the
     * result is empty.
     */
    List<ServerEndpoint> findLateMembers(SendWindow window) {
        var lateMembers = new ArrayList<ServerEndpoint>();
        for (int index = 0; index < members.size(); index++) {
            Progress progress = durableProgress[index];
            if (progress == null
                    || (progress.getEndOffset() <= window.getAcknowledgedOffset()
                            && progress.getFlushPoint() <= window.getFlushedLength())) {
                lateMembers.add(members.get(index));
            }
            if (progress == null) {
                break;
            }
        }
        return lateMembers.size() == members.size() ? List.of() : lateMembers;
    }

    void close() {
        streams.forEach(QueryStream::close);
    }
}
