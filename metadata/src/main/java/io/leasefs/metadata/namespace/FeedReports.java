package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_LOST;

import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.FeedAlerts;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.FeedReport;
import java.util.List;

/** Applies what the current writer of a feed reports about it. */
final class FeedReports {
    private final FeedTable feeds;
    private final Namespace namespace;

    FeedReports(FeedTable feeds, Namespace namespace) {
        this.feeds = feeds;
        this.namespace = namespace;
    }

    void applyReport(String name, long sessionId, FeedReport report, long timeMillis) throws LeaseFsException {
        FeedRecord.Builder feed = resolveFeed(name, sessionId, report).toBuilder();
        switch (report.getOperationCase()) {
            case SOURCE_ENDED -> feed.setHasSourceEnded(report.getSourceEnded());
            case RAISE_ALERT -> {
                FeedAlert alert = report.getRaiseAlert();
                removeAlert(feed, alert.getKind());
                feed.addAlerts(FeedAlerts.createAlert(alert.getKind(), alert.getMessage()));
            }
            case CLEAR_ALERT -> removeAlert(feed, report.getClearAlert());
            case OPERATION_NOT_SET ->
                throw LeaseFsException.create(INVALID_ARGUMENT, "the report has no known operation");
        }
        if (report.hasRaiseAlert() && namespace.getLogFormatVersion() >= LogFormat.VERSION_9) {
            // This may forget the feed itself, which is then stored again.
            feeds.removeEndedFeeds(timeMillis);
            feeds.checkNotFull();
        }
        feeds.putFeed(feed.build());
    }

    private FeedRecord resolveFeed(String name, long sessionId, FeedReport report) throws LeaseFsException {
        FeedRecord feed = report.hasFileId() ? feeds.findFeed(report.getFileId()) : feeds.findFeed(name);
        if (feed == null
                || !(feed.getName().equals(name) || feed.getGroupName().equals(name))
                || !isWriter(feed, sessionId, report)) {
            throw LeaseFsException.create(LEASE_LOST, "the sender of the report is not the writer of feed %s", name);
        }
        return feed;
    }

    private boolean isWriter(FeedRecord feed, long sessionId, FeedReport report) {
        if (!report.hasFileId()) {
            return report.getRecorderId() != 0 && report.getRecorderId() == feed.getRecorderId();
        }
        FileInode file = namespace.findFile(report.getFileId());
        // A retried report can arrive after the close of its file.
        return feed.getOpenFileIdsCount() == 0
                || (file != null && file.lease() != null && file.lease().sessionId() == sessionId);
    }

    private static void removeAlert(FeedRecord.Builder feed, FeedAlert.Kind kind) throws LeaseFsException {
        if (kind == FeedAlert.Kind.UNSPECIFIED || kind == FeedAlert.Kind.UNRECOGNIZED) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "the kind of the alert is unknown");
        }
        List<FeedAlert> alerts = feed.getAlertsList().stream()
                .filter(alert -> alert.getKind() != kind)
                .toList();
        feed.clearAlerts().addAllAlerts(alerts);
    }
}
