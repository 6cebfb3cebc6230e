package io.leasefs.gateway.page;

import static com.google.common.html.HtmlEscapers.htmlEscaper;
import static com.google.common.net.UrlEscapers.urlFormParameterEscaper;

import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.download.DirectoryPage;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.wire.FeedDirectory;
import io.leasefs.protocol.wire.FeedDirectoryPage;
import io.leasefs.protocol.wire.ListFeedDirectories;
import java.io.IOException;
import java.util.Map;

/** Lists the feeds that the request's token may read, each with a link to its {@link PlayerPage}. */
public final class FrontPage {
    private FrontPage() {}

    public static void sendPage(HttpExchange exchange, LeaseFsClient client) throws IOException {
        exchange.requireMethod("GET", "HEAD");
        Map<String, String> parameters = exchange.getParameters("search", "after");
        String searchText = parameters.getOrDefault("search", "");
        FeedDirectoryPage page = new InodeClient(client)
                .listFeedDirectories(ListFeedDirectories.newBuilder()
                        .setSearchText(searchText)
                        .setStartAfterName(parameters.getOrDefault("after", ""))
                        .build());
        exchange.setHeader("Cache-Control", "private, no-cache");
        exchange.setHeader("Content-Security-Policy", DirectoryPage.SECURITY_POLICY);
        exchange.sendPage(writer -> {
            DirectoryPage.writeHeading(writer, "Feeds");
            writer.write("""
                <form><input type="search" name="search" value="%s" aria-label="Part of a feed's name"> <button>Search</button> <a href="files/">All files</a></form>
                <table>
                <tr><th>Feed<th>State
                """.formatted(htmlEscaper().escape(searchText)));
            for (FeedDirectory directory : page.getDirectoriesList()) {
                writer.write(
                        "<tr><td><a href=\"files%1$s?player\">%2$s</a><td>%3$s<td><a href=\"files%1$s\">files</a>\n"
                                .formatted(
                                        UrlPaths.encodePath(directory.getPath()),
                                        DirectoryPage.escapeName(directory.getPath()),
                                        directory.getHasOpenFile() ? "open" : "stopped"));
            }
            writer.write("</table>\n");
            if (!page.getNextStartAfterName().isEmpty()) {
                writer.write("<p><a rel=\"next\" href=\"?search=%s&amp;after=%s\">Next page</a>\n"
                        .formatted(
                                urlFormParameterEscaper().escape(searchText),
                                urlFormParameterEscaper().escape(page.getNextStartAfterName())));
            } else if (page.getDirectoriesCount() == 0) {
                writer.write("<p>No feed found. The page of any directory plays its older recordings.\n");
            }
        });
    }
}
