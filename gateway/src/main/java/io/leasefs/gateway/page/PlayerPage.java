package io.leasefs.gateway.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/** Serves the page of a feed. Its files differ only in the query, so that they also load below a signed link and behind a proxy. */
public final class PlayerPage {
    public static final String PARAMETER = "player";

    private static final String SECURITY_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; media-src blob:; worker-src blob:; frame-ancestors 'none'";

    private record PageFile(String resourceName, String contentType) {}

    private static final Map<String, PageFile> FILES_BY_NAME = Map.of(
            "", new PageFile("player.html", "text/html"),
            "player.css", new PageFile("player.css", "text/css"),
            "player.js", new PageFile("player.js", "text/javascript"),
            "hls.js",
                    new PageFile("/META-INF/resources/webjars/hls.js/1.5.15/dist/hls.light.min.js", "text/javascript"));

    private PlayerPage() {}

    public static void sendFile(HttpExchange exchange, LeaseFsClient client, String path, TimeRange limit)
            throws IOException {
        String name = exchange.getParameters(PARAMETER).getOrDefault(PARAMETER, "");
        PageFile file = FILES_BY_NAME.get(name);
        if (file == null) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "query parameter \"player\" must be empty");
        }
        // A link with a limit has been verified, and must not show which names exist.
        if (name.isEmpty() && limit.equals(TimeRange.ALL)) {
            // A wrong token or path fails here, where the browser asks for a password or shows the error.
            var _ = client.getStatus(path);
        }
        byte[] body = Resources.toByteArray(Resources.getResource(PlayerPage.class, file.resourceName()));
        if (name.isEmpty() && limit.hasStart()) {
            body = new String(body, UTF_8)
                    .replace("<html ", "<html data-has-range ")
                    .getBytes(UTF_8);
        }
        exchange.setHeader("Cache-Control", "private, no-cache");
        exchange.setHeader("Content-Security-Policy", SECURITY_POLICY);
        var validators = new Validators("\"" + Hashing.murmur3_128().hashBytes(body) + "\"", null);
        if (!new RequestConditions(exchange).trySendNotModified(validators)) {
            exchange.sendBody(HttpStatus.OK_200, file.contentType() + "; charset=utf-8", body);
        }
    }
}
