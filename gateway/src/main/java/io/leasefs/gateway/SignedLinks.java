package io.leasefs.gateway;

import com.google.protobuf.ByteString;
import io.leasefs.client.FootageClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.playback.PlaybackHandler;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.FootageLimit;
import io.leasefs.protocol.wire.RedeemedAccess;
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

    /** {@code client} may read {@code path}, but the request may get only the footage within {@code limit}. */
    record Access(LeaseFsClient client, String path, TimeRange limit) {}

    private SignedLinks() {}

    /** Returns the path of a URL that reads at and below {@code path}, on any gateway. */
    public static String createLink(LeaseFsClient client, String path, Duration validity, TimeRange limit)
            throws IOException {
        String signature = limit.equals(TimeRange.ALL)
                ? client.createReadLink(path, validity)
                : new Footage(client, path).createReadLink(limit, validity);
        return PATH_PREFIX + "/" + signature + UrlPaths.encodePath(path);
    }

    static void sendNewLink(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        Duration validity;
        try {
            validity = Units.parseDuration(
                    exchange.getParameters(CREATION_PARAMETER, "from", "to").getOrDefault(CREATION_PARAMETER, ""));
        } catch (IllegalArgumentException _) {
            throw new HttpStatusException(
                    HttpStatus.BAD_REQUEST_400, "query parameter \"link\" must be a duration such as 1h");
        }
        String link = createLink(client, path, validity, PlaybackHandler.parseRange(exchange));
        exchange.setHeader("Cache-Control", "no-store");
        exchange.sendJson(HttpStatus.OK_200, json -> {
            json.writeStartObject();
            json.writeStringField("link", link);
            json.writeEndObject();
        });
    }

    static Access redeemLink(HttpExchange exchange, LeaseFsClient sharedClient, ByteString gatewaySecret)
            throws IOException {
        exchange.requireMethod("GET", "HEAD");
        String[] parts = exchange.getPath().split("/", 4);
        if (parts.length < 4) {
            throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "a link has the form /links/SIGNATURE/PATH");
        }
        String path = FilePath.parse("/" + parts[3]).toString();
        exchange.setHeader("Referrer-Policy", "no-referrer");
        try {
            RedeemedAccess access =
                    new FootageClient(sharedClient).redeemReadLink(parts[2], FilePath.parse(path), gatewaySecret);
            FootageLimit limit = access.getFootageLimit();
            return new Access(
                    sharedClient.withToken(Token.fromRedeemedAccess(access)),
                    path,
                    access.hasFootageLimit()
                            ? TimeRange.fromMillis(limit.getFromMillis(), limit.getToMillis())
                            : TimeRange.ALL);
        } catch (UnauthenticatedException error) {
            // The status is 403, because status 401 would make a browser ask for a password.
            throw new HttpStatusException(
                    HttpStatus.FORBIDDEN_403, error.getFailure().getMessage());
        }
    }
}
