package io.leasefs.gateway.download;

import com.google.common.html.HtmlEscapers;
import io.leasefs.client.FileStatus;
import io.leasefs.http.UrlPaths;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/** Writes a directory as HTML. Its links are relative, so that they also work below a signed link and behind a proxy. */
public final class DirectoryPage {
    public static final String SECURITY_POLICY =
            "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

    /** Unicode's Bidi_Control characters, which can make "a4pm.exe" look like "aexe.mp4". */
    private static final Pattern BIDI_CONTROL =
            Pattern.compile("[\\u061c\\u200e\\u200f\\u202a-\\u202e\\u2066-\\u2069]");

    private final Writer writer;
    private final String linkPrefix;

    /** {@code requestPath} is the URL's path, relative to which the browser resolves links. */
    DirectoryPage(Writer writer, String requestPath) {
        this.writer = writer;
        this.linkPrefix = "./"
                + (requestPath.endsWith("/")
                        ? ""
                        : UrlPaths.encodePath(requestPath.substring(requestPath.lastIndexOf('/') + 1)) + "/");
    }

    /** Writes the start of any page of the gateway that has a table. */
    public static void writeHeading(Writer writer, String title) throws IOException {
        writer.write("""
            <!DOCTYPE html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <title>%1$s</title>
            <style>
              :root { color-scheme: light dark; font-family: system-ui, sans-serif }
              th, td { padding: .2em 1.5em .2em 0; text-align: left }
              h1, td:first-child { overflow-wrap: anywhere }
              th:nth-child(2), td:nth-child(2) { text-align: right }
            </style>
            <h1>%1$s</h1>
            """.formatted(escapeName(title)));
    }

    void writeHeader(String path) throws IOException {
        writeHeading(writer, path);
        writer.write("""
            <p><a href="?player">Play by time</a>
            <table>
            <tr><th>Name<th>Bytes<th>Modified<th>State
            """);
        if (!path.equals("/")) {
            writer.write("<tr><td><a href=\"%s../\">../</a>\n".formatted(linkPrefix));
        }
    }

    void writeEntry(FileStatus entry) throws IOException {
        String name = entry.getName() + (entry.isDirectory() ? "/" : "");
        String url = linkPrefix + UrlPaths.encodePath(name);
        boolean isMp4 = ContentTypes.getContentType(name).equals(ContentTypes.MP4);
        // A follower cannot seek, so one of MP4 starts at the newest key frame. "play" seeks in the part recorded so
        // far.
        String state = entry.isOpen()
                ? "recording <a href=\"%s?follow%s\">follow</a>".formatted(url, isMp4 ? "&amp;start=end" : "")
                : "";
        if (isMp4) {
            state += " <a href=\"%s?indexed\">play</a>".formatted(url);
        }
        writer.write("<tr><td><a href=\"%s\">%s</a><td>%s<td>%s<td>%s\n"
                .formatted(
                        url,
                        escapeName(name),
                        entry.isDirectory() ? "" : (entry.isLengthLowerBound() ? "at least " : "") + entry.length(),
                        Instant.ofEpochMilli(entry.modificationTimeMillis()).truncatedTo(ChronoUnit.SECONDS),
                        state));
    }

    void writeFooter() throws IOException {
        writer.write("</table>\n</html>\n");
    }

    /** Returns HTML that shows {@code name} as text, with its bidirectional controls as code points. */
    public static String escapeName(String name) {
        return HtmlEscapers.htmlEscaper()
                .escape(BIDI_CONTROL
                        .matcher(name)
                        .replaceAll(match ->
                                "<U+%04X>".formatted((int) match.group().charAt(0))));
    }
}
