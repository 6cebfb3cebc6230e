package io.leasefs.client;

import static io.leasefs.client.BlockingCalls.waitForResult;

import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedPage;
import io.leasefs.protocol.wire.FeedStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * Manages the feeds that the cluster's ingest servers record. A change needs the admin permission, and a status the read
 * permission. {@code ingest.proto} describes the fields. {@link FeedClient} has the non-blocking requests.
 */
public final class IngestClient {
    /** Below the limit of one edit. */
    private static final int MAX_BATCH_BYTES = 12 << 10;

    private final FeedClient feeds;

    IngestClient(AsyncClient client) {
        feeds = new FeedClient(client);
    }

    /** Starts to record a camera. {@code definition} needs a directory and a source. */
    public void addFeed(FeedDefinition definition) throws IOException {
        changeFeeds(Operation.ADD, List.of(FeedDefinitions.validateDefinition(definition)));
    }

    /** Replaces the fields that {@code change} has, in the feed of its directory. */
    public void updateFeed(FeedDefinition change) throws IOException {
        changeFeeds(Operation.UPDATE, List.of(FeedDefinitions.validateDefinition(change)));
    }

    /** Ends the recording, and keeps its files. */
    public void removeFeed(String directory) throws IOException {
        changeFeeds(
                Operation.REMOVE,
                List.of(FeedDefinition.newBuilder().setDirectory(directory).build()));
    }

    /**
     * Adds the feeds that are new, and updates the others. It changes nothing if a definition is invalid. After another failure
     * a prefix of them is imported, and the call can be repeated.
     */
    public void importFeeds(List<FeedDefinition> definitions) throws IOException {
        var directories = new HashSet<String>();
        for (FeedDefinition definition : definitions) {
            String directory = FeedDefinitions.validateDefinition(definition).getDirectory();
            if (!directories.add(directory)) {
                throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "feed %s is listed twice", directory);
            }
        }
        for (int startIndex = 0, endIndex = 0; startIndex < definitions.size(); startIndex = endIndex) {
            for (int batchBytes = 0; endIndex < definitions.size() && batchBytes < MAX_BATCH_BYTES; endIndex++) {
                batchBytes += definitions.get(endIndex).getSerializedSize() + Integer.BYTES;
            }
            changeFeeds(Operation.IMPORT, definitions.subList(startIndex, endIndex));
        }
    }

    /** Returns the feeds at and below {@code path}, in the order of their directories. */
    public List<FeedStatus> listFeeds(String path) throws IOException {
        var statuses = new ArrayList<FeedStatus>();
        FeedPage page;
        do {
            String lastDirectory = statuses.isEmpty()
                    ? ""
                    : statuses.get(statuses.size() - 1).getDefinition().getDirectory();
            page = waitForResult(feeds.listFeedPage(path, lastDirectory));
            statuses.addAll(page.getFeedsList());
        } while (page.getHasMore());
        return statuses;
    }

    /** Fails with {@code NOT_FOUND} unless {@code directory} is that of a feed. */
    public FeedStatus getFeed(String directory) throws IOException {
        String path = FilePath.parse(directory).toString();
        return waitForResult(feeds.listFeedPage(path, "")).getFeedsList().stream()
                .filter(feed -> feed.getDefinition().getDirectory().equals(path))
                .findFirst()
                .orElseThrow(() -> LeaseFsException.create(ErrorCode.NOT_FOUND, "there is no feed %s", path));
    }

    private void changeFeeds(Operation operation, List<FeedDefinition> definitions) throws IOException {
        waitForResult(feeds.changeFeeds(ChangeFeeds.newBuilder()
                .setOperation(operation)
                .addAllFeeds(definitions)
                .build()));
    }
}
