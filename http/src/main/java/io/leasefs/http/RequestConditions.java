package io.leasefs.http;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jetty.http.DateGenerator;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** The preconditions of one request, which are evaluated in the order of RFC 9110, section 13.2.2. The name of each header
 * starts with {@code headerPrefix}, as for the source of an S3 copy.
 */
public record RequestConditions(HttpExchange exchange, String headerPrefix) {
    private static final Pattern ENTITY_TAG = Pattern.compile("(W/)?\"[^\"]*\"");
    private static final String IF_MATCH = "If-Match";
    private static final String IF_NONE_MATCH = "If-None-Match";
    private static final String IF_UNMODIFIED_SINCE = "If-Unmodified-Since";

    public RequestConditions(HttpExchange exchange) {
        this(exchange, "");
    }

    /** Returns whether the request has a header that {@link #checkEdit} evaluates. */
    public boolean hasEditConditions() {
        return Stream.of(IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE)
                .anyMatch(name -> !getHeaderList(name).isEmpty());
    }

    /** Returns whether {@link #checkEdit} may compare a date. */
    public boolean hasDateCondition() {
        return parseDate(IF_UNMODIFIED_SINCE) != null;
    }

    /** Returns whether {@code If-Match} lists {@code entityTag} itself. */
    public boolean requiresEntityTag(String entityTag) {
        return listEntityTags(IF_MATCH).contains(entityTag);
    }

    /** Returns the tags of {@code If-Match}. */
    public List<String> listRequiredEntityTags() {
        return listEntityTags(IF_MATCH);
    }

    /** Returns whether the conditions of an edit hold for every version of an existing resource. */
    public boolean requiresOnlyExistence() {
        return getHeaderList(IF_MATCH).equals("*")
                && getHeaderList(IF_NONE_MATCH).isEmpty();
    }

    /** Refuses a request that changes the resource with status 412. {@code current} is null if it does not exist. */
    public void checkEdit(@Nullable Validators current) throws IOException {
        checkUnchanged(current);
        if (current != null && hasExcludedEntityTag(current)) {
            throw createFailure(IF_NONE_MATCH);
        }
    }

    /** Sets the validators of a GET or HEAD response, and throws for status 412. Keeps an existing {@code Last-Modified}. */
    public void setValidators(Validators current) throws IOException {
        checkUnchanged(current);
        if (!current.entityTag().isEmpty()) {
            exchange.setHeader("ETag", current.entityTag());
        }
        ModificationDate date = current.date();
        if (date != null && date.isFinal()) {
            exchange.setHeaderIfAbsent("Last-Modified", DateGenerator.formatDate(date.getRequiredDate()));
        }
    }

    /** Like {@link #setValidators}, and returns true after sending status 304. */
    public boolean trySendNotModified(Validators current) throws IOException {
        setValidators(current);
        boolean isNotModified = isNotModified(current);
        if (isNotModified) {
            exchange.sendNotModified();
        }
        return isNotModified;
    }

    /**
     * Returns whether {@code If-Range} permits a partial response. A date never does. It is not a strong validator, because it
     * depends on the leaders' clocks.
     */
    public boolean permitsRange(Validators current) {
        String value = exchange.getHeader("If-Range");
        return value.isEmpty() || value.equals(current.entityTag());
    }

    /** Refuses a request with status 412 if a GET with its conditions would not get the content. */
    public void checkSource(Validators current) throws IOException {
        checkUnchanged(current);
        if (isNotModified(current)) {
            throw createFailure(IF_NONE_MATCH + " or If-Modified-Since");
        }
    }

    private boolean isNotModified(Validators current) {
        // Only the exact date matches. A later one may be that of a replaced file, because the leader's clock can
        // decrease.
        return getHeaderList(IF_NONE_MATCH).isEmpty()
                ? hasDate(current, parseDate("If-Modified-Since"))
                : hasExcludedEntityTag(current);
    }

    private String getHeaderList(String name) {
        return exchange.getHeaderList(headerPrefix + name);
    }

    private void checkUnchanged(@Nullable Validators current) throws IOException {
        String expectedTags = getHeaderList(IF_MATCH);
        if (!expectedTags.isEmpty()) {
            if (current == null || !(expectedTags.equals("*") || requiresEntityTag(current.entityTag()))) {
                throw createFailure(IF_MATCH);
            }
        } else if (current != null && isModifiedSince(current, parseDate(IF_UNMODIFIED_SINCE))) {
            throw createFailure(IF_UNMODIFIED_SINCE);
        }
    }

    private boolean hasExcludedEntityTag(Validators current) {
        List<String> tags = listEntityTags(IF_NONE_MATCH);
        return getHeaderList(IF_NONE_MATCH).equals("*")
                || tags.contains(current.entityTag())
                || tags.contains("W/" + current.entityTag());
    }

    private static boolean isModifiedSince(Validators current, @Nullable Instant date) {
        return date != null && current.date() != null && !current.date().isUnmodifiedSince(date);
    }

    private static boolean hasDate(Validators current, @Nullable Instant date) {
        return date != null && current.date() != null && current.date().isIdentifiedBy(date);
    }

    /** Returns null if the header is missing or invalid. */
    private @Nullable Instant parseDate(String headerName) {
        String value = exchange.getHeader(headerPrefix + headerName);
        long dateMillis = value.isEmpty() ? -1 : HttpDateTime.parseToEpoch(value);
        return dateMillis == -1 ? null : Instant.ofEpochMilli(dateMillis);
    }

    private List<String> listEntityTags(String headerName) {
        String value = getHeaderList(headerName);
        // Some S3 clients remove the quotes of a tag, and S3 accepts that.
        return ENTITY_TAG
                .matcher(value.isEmpty() || value.contains("\"") ? value : '"' + value + '"')
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static HttpStatusException createFailure(String headerName) {
        return new HttpStatusException(
                HttpStatus.PRECONDITION_FAILED_412, "the precondition " + headerName + " is false");
    }
}
