package io.leasefs.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChangeCursor;
import io.leasefs.protocol.wire.ChangeEvent;
import io.leasefs.protocol.wire.ChangePage;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ListChanges;
import io.leasefs.protocol.wire.MetadataRequest;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of the files at and below a path, in log order. It continues through a failover without skipping or repeating
 * an event. One call may be pending at a time.
 */
public final class ChangeFeed {
    /** The generation, the sequence number, a hash of the cluster's id and the history id. Release 0.4.0 supplies only the first two. */
    private static final Pattern CURSOR =
            Pattern.compile("([0-9]{1,9})-([0-9]{1,18})(?:-([0-9a-f]{8})(?:-([0-9a-f]{8}))?)?");

    /** An event, with the cursor from which a later feed continues after it. */
    public record Change(String cursor, ChangeEvent event) {
        /** Returns the fields of its JSON object. */
        public Map<String, Object> listFields() {
            var fields = new LinkedHashMap<String, Object>();
            fields.put("cursor", cursor);
            fields.put("event", Ascii.toLowerCase(event.getKind().name()));
            fields.put("path", event.getPath());
            fields.put("length", event.getLength());
            fields.put("type", event.getIsDirectory() ? "directory" : "file");
            fields.put("open", event.getIsOpen());
            if (!event.getSourcePath().isEmpty()) {
                fields.put("from", event.getSourcePath());
            }
            return fields;
        }
    }

    private final AsyncClient client;
    private final String path;
    private final String clusterHash;
    private final boolean isCursorForeign;
    private volatile @Nullable ChangeCursor cursor;
    private volatile boolean isFirstRead = true;

    /**
     * @param cursor from a {@link Change} or {@link #getCursor}. With the empty string, the first read returns no change, and
     *     the later ones return all that follow it
     * @throws IllegalArgumentException if {@code cursor} is malformed
     */
    public ChangeFeed(AsyncClient client, String path, String cursor) {
        this.client = client;
        this.path = path;
        Matcher fields = CURSOR.matcher(cursor);
        checkArgument(
                fields.matches() || cursor.isEmpty(), "a cursor has the form 0-123-89abcdef-01234567, as in an event");
        clusterHash = Hashing.crc32c().hashString(client.getClusterId(), UTF_8).toString();
        isCursorForeign =
                !cursor.isEmpty() && fields.group(3) != null && !fields.group(3).equals(clusterHash);
        this.cursor = cursor.isEmpty() ? null : parseCursor(fields);
    }

    private static ChangeCursor parseCursor(Matcher fields) {
        ChangeCursor.Builder position = ChangeCursor.newBuilder()
                .setGeneration(Integer.parseInt(fields.group(1)))
                .setSequenceNumber(Long.parseLong(fields.group(2)));
        if (fields.group(4) != null) {
            position.setHistoryId(HexFormat.fromHexDigits(fields.group(4)));
        }
        return position.build();
    }

    public static boolean isValidCursor(String cursor) {
        return cursor.isEmpty() || CURSOR.matcher(cursor).matches();
    }

    /** Returns the cursor after all that has been read, or the empty string before the first read of a feed without one. */
    public String getCursor() {
        ChangeCursor position = cursor;
        return position == null ? "" : formatCursor(position, position.getSequenceNumber());
    }

    /**
     * Returns the next changes, or none after a few seconds without one. The first call does not wait. Fails with {@code PRECONDITION_FAILED} if the events after
     * the cursor are no longer known. After any other failure the call may be repeated.
     */
    public CompletableFuture<List<Change>> readChanges() {
        if (isCursorForeign) {
            return CompletableFuture.failedFuture(LeaseFsException.create(
                    ErrorCode.PRECONDITION_FAILED,
                    "the cursor is not of this cluster; watch without a cursor, and then list the files"));
        }
        ListChanges.Builder request = ListChanges.newBuilder().setSkipsWait(isFirstRead);
        isFirstRead = false;
        ChangeCursor position = cursor;
        if (position != null) {
            request.setCursor(position);
        }
        return AsyncClient.callWithPath(
                        path,
                        validPath -> client.getMetadata()
                                .callLeader(MetadataRequest.newBuilder().setListChanges(request.setPath(validPath))))
                .thenApply(response -> {
                    ChangePage page = response.getChangePage();
                    cursor = page.getNextCursor();
                    return page.getEventsList().stream()
                            .map(event -> new Change(
                                    formatCursor(page.getNextCursor(), event.getNextSequenceNumber()), event))
                            .toList();
                });
    }

    /** Like {@link #readChanges}, but blocks. */
    public List<Change> waitForChanges() throws IOException {
        return BlockingCalls.waitForResult(readChanges());
    }

    private String formatCursor(ChangeCursor position, long sequenceNumber) {
        return position.getGeneration() + "-" + sequenceNumber + "-" + clusterHash
                + (position.hasHistoryId() ? "-" + HexFormat.of().toHexDigits(position.getHistoryId()) : "");
    }
}
