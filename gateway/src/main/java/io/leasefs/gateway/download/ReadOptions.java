package io.leasefs.gateway.download;

import com.google.common.primitives.Longs;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/** The query parameters of a GET or HEAD request. */
record ReadOptions(boolean shouldFollow, long followOffset) {
    private static final String FOLLOW = "follow";
    private static final String OFFSET = "offset";

    static ReadOptions parseRequest(HttpExchange exchange) throws HttpStatusException {
        Map<String, String> parameters = exchange.getParameters(FOLLOW, OFFSET);
        boolean shouldFollow = switch (parameters.getOrDefault(FOLLOW, "false")) {
            case "", "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw createError(FOLLOW, "must be empty, true or false");
        };
        Long offset = Longs.tryParse(parameters.getOrDefault(OFFSET, "0"));
        if (offset == null || offset < 0) {
            throw createError(OFFSET, "must be a nonnegative integer");
        }
        if (parameters.containsKey(OFFSET) && !shouldFollow) {
            throw createError(OFFSET, "requires \"follow\"; otherwise use a Range header");
        }
        return new ReadOptions(shouldFollow, offset);
    }

    private static HttpStatusException createError(String name, String problem) {
        return new HttpStatusException(
                HttpStatus.BAD_REQUEST_400, "query parameter \"%s\" %s".formatted(name, problem));
    }
}
