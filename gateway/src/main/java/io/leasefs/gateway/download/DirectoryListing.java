package io.leasefs.gateway.download;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.time.Instant;
import org.eclipse.jetty.http.HttpStatus;

/** Streams a directory as JSON, or as HTML to a browser, with one page of entries in memory. */
record DirectoryListing(LeaseFsClient client, String path, ListingPage firstPage) {
    private interface EntryVisitor {
        void visitEntry(FileStatus entry) throws IOException;
    }

    /** Sends nothing and returns false if {@code path} is a file. */
    static boolean trySendListing(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        ListingPage firstPage = client.listDirectoryPage(path, "", 0, false);
        if (!firstPage.isDirectory()) {
            return false;
        }
        if (new RequestConditions(exchange).trySendNotModified(Validators.NONE)) {
            return true;
        }
        var listing = new DirectoryListing(client, path, firstPage);
        if (exchange.getHeaderList("Accept").contains("text/html")) {
            listing.sendPage(exchange);
        } else {
            listing.sendJson(exchange);
        }
        return true;
    }

    private void sendJson(HttpExchange exchange) throws IOException {
        exchange.sendJson(HttpStatus.OK_200, json -> {
            json.writeStartObject();
            json.writeStringField("path", path);
            json.writeArrayFieldStart("entries");
            visitEntries(entry -> writeEntry(json, entry));
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    private void sendPage(HttpExchange exchange) throws IOException {
        exchange.setHeader("Content-Security-Policy", DirectoryPage.SECURITY_POLICY);
        exchange.sendPage(writer -> {
            var page = new DirectoryPage(writer, exchange.getPath());
            page.writeHeader(path);
            visitEntries(page::writeEntry);
            page.writeFooter();
        });
    }

    /** Fails if the directory is renamed or deleted between two pages, so that a part cannot look like a whole listing. */
    private void visitEntries(EntryVisitor visitor) throws IOException {
        for (ListingPage page = firstPage; page.isDirectory(); ) {
            for (FileStatus entry : page.entries()) {
                visitor.visitEntry(entry);
            }
            if (!page.hasMore()) {
                return;
            }
            page = client.listDirectoryPage(path, page.entries().getLast().getName(), 0, false);
        }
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
