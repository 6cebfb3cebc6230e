package io.leasefs.gateway.download;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.client.ChangeFeed;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;

/** Answers {@code ?events} with the change feed of a path, as server-sent events. */
public final class EventSender {
    public static final String PARAMETER = "events";

    private static final String CURSOR_PARAMETER = "cursor";
    private static final ObjectMapper JSON = new ObjectMapper();

    private EventSender() {}

    public static void sendEvents(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        String queryCursor = exchange.getParameters(PARAMETER, CURSOR_PARAMETER).getOrDefault(CURSOR_PARAMETER, "");
        // An EventSource that reconnects repeats its URL, with the last id in this header.
        String lastEventId = exchange.getHeader("Last-Event-ID");
        ChangeFeed feed;
        try {
            feed = new ChangeFeed(client.getAsyncClient(), path, lastEventId.isEmpty() ? queryCursor : lastEventId);
        } catch (IllegalArgumentException error) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, String.valueOf(error.getMessage()));
        }
        List<ChangeFeed.Change> firstChanges;
        try {
            firstChanges = feed.waitForChanges();
        } catch (LeaseFsException error) {
            throw error.getCode() == ErrorCode.PRECONDITION_FAILED
                    ? new HttpStatusException(
                            HttpStatus.GONE_410, error.getFailure().getMessage())
                    : error;
        }
        exchange.setHeader("Cache-Control", "no-store");
        exchange.sendOutput("text/event-stream", output -> {
            for (List<ChangeFeed.Change> changes = firstChanges; ; changes = feed.waitForChanges()) {
                output.write(formatEvents(changes, feed.getCursor()).getBytes(UTF_8));
            }
        });
    }

    /** A message with only an id advances the client's cursor without an event, and detects a closed connection. */
    private static String formatEvents(List<ChangeFeed.Change> changes, String nextCursor) throws IOException {
        var text = new StringBuilder(changes.isEmpty() ? "id: " + nextCursor + "\n\n" : "");
        for (ChangeFeed.Change change : changes) {
            text.append("id: ")
                    .append(change.cursor())
                    .append("\ndata: ")
                    .append(JSON.writeValueAsString(change.listFields()))
                    .append("\n\n");
        }
        return text.toString();
    }
}
