package io.leasefs.gateway.download;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;

/** What the query parameters of a GET or HEAD request ask for. */
sealed interface ReadOptions {
    String FOLLOW = "follow";
    String OFFSET = "offset";
    String START = "start";
    String INDEXED = "indexed";
    String PREFIX = "prefix";

    record Plain() implements ReadOptions {}

    /** Like {@link Plain}, but ends at the proven length instead of waiting for an unknown end. */
    record Prefix() implements ReadOptions {}

    record FollowFromOffset(long offset) implements ReadOptions {}

    record FollowFromTime(double seconds) implements ReadOptions {}

    record Indexed(OptionalLong length) implements ReadOptions {}

    static ReadOptions parseRequest(HttpExchange exchange) throws HttpStatusException {
        Map<String, String> parameters = exchange.getParameters(FOLLOW, OFFSET, START, INDEXED, PREFIX);
        if (parameters.containsKey(PREFIX)) {
            if (parameters.size() > 1 || !Set.of("", "true", "1").contains(parameters.get(PREFIX))) {
                throw createError(PREFIX, "must be empty or true, and the only one");
            }
            return new Prefix();
        }
        boolean shouldFollow = switch (parameters.getOrDefault(FOLLOW, "false")) {
            case "", "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw createError(FOLLOW, "must be empty, true or false");
        };
        String indexed = parameters.get(INDEXED);
        String start = parameters.get(START);
        if (parameters.containsKey(OFFSET) && !shouldFollow) {
            throw createError(OFFSET, "requires \"follow\"; otherwise use a Range header");
        }
        if (indexed != null) {
            if (parameters.size() > 1) {
                throw createError(INDEXED, "must be the only one");
            }
            return new Indexed(
                    indexed.isEmpty() ? OptionalLong.empty() : OptionalLong.of(parseCount(INDEXED, indexed)));
        }
        if (start != null) {
            Double seconds = start.equals("end") ? Double.valueOf(Double.MAX_VALUE) : Doubles.tryParse(start);
            if (seconds == null || seconds.isNaN() || seconds < 0 || !shouldFollow || parameters.containsKey(OFFSET)) {
                throw createError(
                        START, "must be a time in seconds or \"end\", with \"follow\" and without \"offset\"");
            }
            return new FollowFromTime(seconds);
        }
        return shouldFollow
                ? new FollowFromOffset(parseCount(OFFSET, parameters.getOrDefault(OFFSET, "0")))
                : new Plain();
    }

    private static long parseCount(String name, String text) throws HttpStatusException {
        Long count = Longs.tryParse(text);
        if (count == null || count < 0) {
            throw createError(name, "must be a nonnegative integer");
        }
        return count;
    }

    private static HttpStatusException createError(String name, String problem) {
        return new HttpStatusException(
                HttpStatus.BAD_REQUEST_400, "query parameter \"%s\" %s".formatted(name, problem));
    }
}
