package io.leasefs.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.time.Instant;
import org.eclipse.jetty.http.HttpStatus;

/** Streams a directory as JSON, with one page of entries in memory. */
final class DirectoryListing {
    private DirectoryListing() {}

    static void sendListing(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        exchange.sendJson(HttpStatus.OK_200, json -> {
            json.writeStartObject();
            json.writeStringField("path", path);
            json.writeArrayFieldStart("entries");
            String lastName = "";
            ListingPage page;
            do {
                page = client.listDirectoryPage(path, lastName, 0, false);
                if (!page.isDirectory()) {
                    throw new HttpStatusException(HttpStatus.CONFLICT_409, path + " was replaced by a file");
                }
                for (FileStatus entry : page.entries()) {
                    writeEntry(json, entry);
                    lastName = entry.getName();
                }
            } while (page.hasMore());
            json.writeEndArray();
            json.writeEndObject();
        });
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
