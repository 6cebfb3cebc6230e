package io.leasefs.gateway;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.UnauthenticatedException;
import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.http.HttpStatus;

/**
 * URLs of the form {@code /links/SIGNATURE/PATH}, which the leader signs and verifies. The signature is not in the query,
 * so that the relative URLs in a manifest or a directory page keep it.
 */
public final class SignedLinks {
    static final String PATH_PREFIX = "/links";
    static final String CREATION_PARAMETER = "link";

    /** {@code client} may read {@code path}. */
    record Access(LeaseFsClient client, String path) {}

    private SignedLinks() {}

    /** Returns the path of a URL that reads at and below {@code path}, on any gateway. */
    public static String createLink(LeaseFsClient client, String path, Duration validity) throws IOException {
        return PATH_PREFIX + "/" + client.createReadLink(path, validity) + UrlPaths.encodePath(path);
    }

    static void sendNewLink(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        Duration validity;
        try {
            validity = Units.parseDuration(
                    exchange.getParameters(CREATION_PARAMETER).getOrDefault(CREATION_PARAMETER, ""));
        } catch (IllegalArgumentException _) {
            throw new HttpStatusException(
                    HttpStatus.BAD_REQUEST_400, "query parameter \"link\" must be a duration such as 1h");
        }
        String link = createLink(client, path, validity);
        exchange.setHeader("Cache-Control", "no-store");
        exchange.sendJson(HttpStatus.OK_200, json -> {
            json.writeStartObject();
            json.writeStringField("link", link);
            json.writeEndObject();
        });
    }

    static Access redeemLink(HttpExchange exchange, LeaseFsClient sharedClient) throws IOException {
        exchange.requireMethod("GET", "HEAD");
        String[] parts = exchange.getPath().split("/", 4);
        if (parts.length < 4) {
            throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "a link has the form /links/SIGNATURE/PATH");
        }
        String path = FilePath.parse("/" + parts[3]).toString();
        exchange.setHeader("Referrer-Policy", "no-referrer");
        try {
            return new Access(sharedClient.withToken(sharedClient.redeemReadLink(parts[2], path)), path);
        } catch (UnauthenticatedException error) {
            // The status is 403, because status 401 would make a browser ask for a password.
            throw new HttpStatusException(
                    HttpStatus.FORBIDDEN_403, error.getFailure().getMessage());
        }
    }
}
