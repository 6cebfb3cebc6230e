package io.leasefs.cli.feed;

import static io.leasefs.protocol.FeedDefinitions.formatState;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.cli.common.StandardOutput;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that show feeds. */
final class FeedStatusCommands {
    private FeedStatusCommands() {}

    @Command(name = "ls", description = "List feeds with their state, servers, rate, backlog, flush wait and error.")
    static final class ListCommand extends ClientCommand {
        @Parameters(
                paramLabel = "PATH",
                arity = "0..1",
                description = "List only the feeds at and below it (default: /).")
        FilePath path = FilePath.ROOT;

        @Option(names = "--json", description = "Print one JSON array.")
        boolean isJson;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            List<FeedStatus> feeds = client.getIngestClient().listFeeds(path.toString());
            if (isJson) {
                stdout.printJsonArray(feeds.stream()
                        .<StandardOutput.JsonFieldWriter>map(feed -> json -> writeFeed(json, feed))
                        .toList());
                return;
            }
            var rows = new ArrayList<List<String>>();
            rows.add(List.of("DIRECTORY", "STATE", "SERVERS", "MBIT/S", "BACKLOG", "FLUSH WAIT", "ERROR"));
            for (FeedStatus feed : feeds) {
                ReceiverStatus writer = getWriter(feed);
                rows.add(List.of(
                        feed.getDefinition().getDirectory(),
                        formatState(feed.getState()),
                        feed.getReceiversCount() == 0 ? "-" : String.join(",", listServerNames(feed)),
                        String.format(Locale.ROOT, "%.2f", writer.getBytesPerSecond() * 8 / 1e6),
                        String.format(Locale.ROOT, "%.1f MiB", writer.getBacklogBytes() / (double) (1 << 20)),
                        writer.getFlushWaitMillis() + " ms",
                        feed.getState() == IngestState.RECORDING ? "" : writer.getLastError()));
            }
            stdout.printTable(rows);
        }
    }

    @Command(name = "show", description = "Print a feed's definition, and the state and last error of each receiver.")
    static final class ShowCommand extends ClientCommand {
        @Parameters(paramLabel = "DIRECTORY", description = "The feed's directory.")
        FilePath directory;

        @Option(names = "--json", description = "Print one JSON object.")
        boolean isJson;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            FeedStatus feed = client.getIngestClient().getFeed(directory.toString());
            if (isJson) {
                stdout.printJson(json -> writeFeed(json, feed));
                return;
            }
            stdout.printFields(describeDefinition(feed));
            for (ReceiverStatus receiver : feed.getReceiversList()) {
                stdout.printLine("");
                stdout.printFields(describeReceiver(receiver));
            }
        }
    }

    /** The feed has the measurements of its writer. */
    private static void writeFeed(JsonGenerator json, FeedStatus feed) throws IOException {
        Map<String, Object> fields = describeDefinition(feed);
        fields.putAll(describeMeasurements(getWriter(feed)));
        StandardOutput.writeFields(json, fields);
        json.writeArrayFieldStart("receivers");
        for (String name : listServerNames(feed)) {
            json.writeString(name);
        }
        json.writeEndArray();
        json.writeArrayFieldStart("receiver_statuses");
        for (ReceiverStatus receiver : feed.getReceiversList()) {
            json.writeStartObject();
            StandardOutput.writeFields(json, describeReceiver(receiver));
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static Map<String, Object> describeDefinition(FeedStatus feed) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("directory", feed.getDefinition().getDirectory());
        fields.put("state", formatState(feed.getState()));
        fields.put("source", feed.getRedactedSource());
        fields.put(
                "segment_time",
                Units.formatDuration(Duration.ofMillis(feed.getDefinition().getSegmentMillis())));
        fields.put("receiver_count", feed.getDefinition().getReceiverCount());
        return fields;
    }

    private static Map<String, Object> describeReceiver(ReceiverStatus receiver) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("server", receiver.getServerName());
        fields.put("state", formatState(receiver.getState()));
        fields.putAll(describeMeasurements(receiver));
        return fields;
    }

    private static Map<String, Object> describeMeasurements(ReceiverStatus receiver) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("bytes_per_second", receiver.getBytesPerSecond());
        fields.put("backlog_bytes", receiver.getBacklogBytes());
        fields.put("flush_wait_millis", receiver.getFlushWaitMillis());
        fields.put("last_error", receiver.getLastError());
        fields.put(
                "last_error_time",
                receiver.getLastErrorMillis() == 0
                        ? ""
                        : Instant.ofEpochMilli(receiver.getLastErrorMillis()).toString());
        return fields;
    }

    private static ReceiverStatus getWriter(FeedStatus feed) {
        return feed.getReceiversCount() == 0 ? ReceiverStatus.getDefaultInstance() : feed.getReceivers(0);
    }

    private static List<String> listServerNames(FeedStatus feed) {
        return feed.getReceiversList().stream()
                .map(ReceiverStatus::getServerName)
                .toList();
    }
}
