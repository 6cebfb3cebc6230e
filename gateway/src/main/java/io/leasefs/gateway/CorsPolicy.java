package io.leasefs.gateway;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableSet;
import io.leasefs.gateway.playback.PlaybackHandler;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Lets pages of the configured origins read. A request must have a signed link or a token, because the policy never
 * allows the browser's saved credentials.
 */
public record CorsPolicy(ImmutableSet<String> allowedOrigins) {
    private static final String ANY_ORIGIN = "*";
    private static final Pattern ORIGIN = Pattern.compile("\\*|https?://([a-z0-9._-]+|\\[[0-9a-f:]+])(:[0-9]+)?");
    private static final Pattern DEFAULT_PORT = Pattern.compile("http:.*:80|https:.*:443");

    /** Refuses text that no browser would send as an origin, and that would therefore never match. */
    static String parseOrigin(String text) {
        Preconditions.checkArgument(
                ORIGIN.matcher(text).matches() && !DEFAULT_PORT.matcher(text).matches(),
                "\"%s\" is not * or an origin such as https://player.example.com: lower case, without a path or a default port",
                text);
        return text;
    }

    /** Adds the headers for a read, and returns true after answering a preflight request. */
    boolean tryAnswerPreflight(HttpExchange exchange) throws IOException {
        String origin = exchange.getHeader("Origin");
        String announcedMethod = exchange.getHeader("Access-Control-Request-Method");
        boolean isPreflight = exchange.getMethod().equals("OPTIONS") && !announcedMethod.isEmpty();
        String method = isPreflight ? announcedMethod : exchange.getMethod();
        boolean isAllowed = !origin.isEmpty()
                && (allowedOrigins.contains(origin) || allowedOrigins.contains(ANY_ORIGIN))
                && (method.equals("GET") || method.equals("HEAD"));
        exchange.setHeader("Vary", "Accept, Origin, Sec-Fetch-Dest");
        if (isAllowed) {
            exchange.setHeader("Access-Control-Allow-Origin", allowedOrigins.contains(origin) ? origin : ANY_ORIGIN);
            exchange.setHeader(
                    "Access-Control-Expose-Headers",
                    "Accept-Ranges, Content-Range, ETag, " + PlaybackHandler.CLIP_HEADERS);
        }
        if (!isPreflight) {
            return false;
        }
        if (!isAllowed) {
            throw new HttpStatusException(
                    HttpStatus.FORBIDDEN_403, "only the origins in cors.allowed.origins may read, and none may write");
        }
        exchange.setHeader("Access-Control-Allow-Methods", "GET, HEAD");
        exchange.setHeader(
                "Access-Control-Allow-Headers",
                "Authorization, Range, If-Range, If-Match, If-None-Match, If-Modified-Since, If-Unmodified-Since, Last-Event-ID");
        exchange.setHeader("Access-Control-Max-Age", "600");
        exchange.sendEmptyResponse(HttpStatus.NO_CONTENT_204);
        return true;
    }
}
