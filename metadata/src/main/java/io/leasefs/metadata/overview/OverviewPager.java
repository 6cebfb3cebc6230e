package io.leasefs.metadata.overview;

import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.OverviewPage;
import io.leasefs.protocol.wire.RecordingStatus;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Builds this server's overview in pages, between which the event loop does other work. */
public final class OverviewPager {
    private static final int MAX_PAGE_BYTES = 64 << 10;

    private final Iterator<RecordingStatus> recordings;
    private final Iterator<FeedStatus> feeds;
    private @Nullable ClusterStatus unsentStatus;

    public OverviewPager(ClusterStatus status, RecordingMonitor monitor, Iterator<FeedStatus> feeds) {
        this.feeds = feeds;
        unsentStatus = status;
        recordings = status.getServer().getIsLeader() ? monitor.iterateRecordings() : Collections.emptyIterator();
    }

    OverviewPage buildNextPage() {
        MemberOverview.Builder content = MemberOverview.newBuilder();
        if (unsentStatus != null) {
            content.setStatus(unsentStatus);
            unsentStatus = null;
        }
        int pageBytes = 0;
        while (pageBytes < MAX_PAGE_BYTES && recordings.hasNext()) {
            RecordingStatus recording = recordings.next();
            content.addRecordings(recording);
            pageBytes += recording.getSerializedSize();
        }
        while (pageBytes < MAX_PAGE_BYTES && feeds.hasNext()) {
            FeedStatus feed = feeds.next();
            content.addFeeds(feed);
            pageBytes += feed.getSerializedSize();
        }
        return OverviewPage.newBuilder()
                .setContent(content)
                .setHasMore(recordings.hasNext() || feeds.hasNext())
                .build();
    }
}
