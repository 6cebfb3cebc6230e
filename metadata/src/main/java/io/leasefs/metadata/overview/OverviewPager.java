package io.leasefs.metadata.overview;

import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.OverviewPage;
import io.leasefs.protocol.wire.RecordingStatus;
import org.jspecify.annotations.Nullable;

/** Builds this server's overview in pages, between which the event loop does other work. */
public final class OverviewPager {
    private static final int MAX_PAGE_BYTES = 64 << 10;

    private final @Nullable FlushTracker flushes;
    private final long[] fileIds;
    private @Nullable ClusterStatus unsentStatus;
    private int nextIndex;

    /** {@code flushes} is null unless this server leads. */
    public OverviewPager(ClusterStatus status, MetadataState state, @Nullable FlushTracker flushes) {
        this.flushes = flushes;
        unsentStatus = status;
        fileIds = flushes == null ? new long[0] : state.getOpenFiles().listAllFileIds();
    }

    OverviewPage buildNextPage() {
        MemberOverview.Builder content = MemberOverview.newBuilder();
        if (unsentStatus != null) {
            content.setStatus(unsentStatus);
            unsentStatus = null;
        }
        int pageBytes = 0;
        while (flushes != null && nextIndex < fileIds.length && pageBytes < MAX_PAGE_BYTES) {
            RecordingStatus recording = flushes.describeRecording(fileIds[nextIndex++]);
            if (recording != null) {
                content.addRecordings(recording);
                pageBytes += recording.getSerializedSize();
            }
        }
        return OverviewPage.newBuilder()
                .setContent(content)
                .setHasMore(nextIndex < fileIds.length)
                .build();
    }
}
