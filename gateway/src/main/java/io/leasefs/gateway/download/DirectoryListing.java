package io.leasefs.gateway.download;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.time.Instant;
import org.eclipse.jetty.http.HttpStatus;

/** Streams a directory as JSON, with one page of entries in memory. */
final class DirectoryListing {
    private DirectoryListing() {}

    /** Sends nothing and returns false if {@code path} is a file. */
    static boolean trySendListing(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        ListingPage firstPage = client.listDirectoryPage(path, "", 0, false);
        if (!firstPage.isDirectory()) {
            return false;
        }
        if (new RequestConditions(exchange).trySendNotModified(Validators.NONE)) {
            return true;
        }
        exchange.sendJson(HttpStatus.OK_200, json -> {
            json.writeStartObject();
            json.writeStringField("path", path);
            json.writeArrayFieldStart("entries");
            for (ListingPage page = firstPage; ; page = fetchNextPage(client, path, page)) {
                for (FileStatus entry : page.entries()) {
                    writeEntry(json, entry);
                }
                if (!page.hasMore()) {
                    break;
                }
            }
            json.writeEndArray();
            json.writeEndObject();
        });
        return true;
    }

    private static ListingPage fetchNextPage(LeaseFsClient client, String path, ListingPage previousPage)
            throws IOException {
        ListingPage page =
                client.listDirectoryPage(path, previousPage.entries().getLast().getName(), 0, false);
        if (!page.isDirectory()) {
            throw new HttpStatusException(HttpStatus.CONFLICT_409, path + " was replaced by a file");
        }
        return page;
    }

    private static void writeEntry(JsonGenerator json, FileStatus entry) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", entry.getName());
        json.writeStringField("path", entry.path());
        json.writeStringField("type", entry.isDirectory() ? "directory" : "file");
        json.writeNumberField("length", entry.length());
        if (entry.isLengthLowerBound()) {
            json.writeBooleanField("length_is_lower_bound", true);
        }
        json.writeBooleanField("open", entry.isOpen());
        json.writeStringField(
                "modification_time",
                Instant.ofEpochMilli(entry.modificationTimeMillis()).toString());
        json.writeEndObject();
    }
}
