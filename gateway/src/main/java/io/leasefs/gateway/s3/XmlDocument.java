package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Locale;
import org.eclipse.jetty.http.HttpStatus;

/** Builds the XML of one response. */
final class XmlDocument {
    static final String CONTENT_TYPE = "application/xml";
    static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

    /** The characters that a path may have, but XML 1.0 may not. */
    static final CharMatcher NONCHARACTERS = CharMatcher.anyOf("\ufffe\uffff");

    private static final CharMatcher UNESCAPED = CharMatcher.inRange('-', '9')
            .or(CharMatcher.inRange('A', 'Z'))
            .or(CharMatcher.inRange('a', 'z'))
            .precomputed();
    private static final int ENTRY_HEAP_BYTES = 1500;
    private static final String NAMESPACE_ATTRIBUTE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss'.000Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private final StringBuilder text = new StringBuilder(DECLARATION);
    private final ArrayDeque<String> openElementNames = new ArrayDeque<>();

    XmlDocument(String rootName, boolean hasNamespace) {
        text.append('<')
                .append(rootName)
                .append(hasNamespace ? NAMESPACE_ATTRIBUTE : "")
                .append('>');
        openElementNames.push(rootName);
    }

    /**
     * Reserves the heap for a response's entry with {@code key}. A character takes up to 9 when it is escaped. The builder has up
     * to 4 bytes for each of those, and the string and the body 3 more.
     */
    static void reserveEntry(HttpExchange exchange, String key) throws HttpStatusException {
        int escapedCount = key.length() - UNESCAPED.countIn(key);
        exchange.reserveMemory(ENTRY_HEAP_BYTES + 7L * (key.length() + 8L * escapedCount));
    }

    @CanIgnoreReturnValue
    XmlDocument openElement(String name) {
        text.append('<').append(name).append('>');
        openElementNames.push(name);
        return this;
    }

    @CanIgnoreReturnValue
    XmlDocument closeElement() {
        text.append("</").append(openElementNames.pop()).append('>');
        return this;
    }

    @CanIgnoreReturnValue
    XmlDocument addElement(String name, Object value) {
        openElement(name).text.append(XmlEscapers.xmlContentEscaper().escape(value.toString()));
        return closeElement();
    }

    /**
     * Unlike {@link #addElement}, does not replace {@link #NONCHARACTERS}, which would name another key. A client that refuses
     * their references lists again with {@code encoding-type=url}.
     */
    @CanIgnoreReturnValue
    XmlDocument addKey(String name, String key) {
        openElement(name);
        for (char character : Lists.charactersOf(key)) {
            text.append(
                    NONCHARACTERS.matches(character)
                            ? "&#" + (int) character + ";"
                            : XmlEscapers.xmlContentEscaper().escape(String.valueOf(character)));
        }
        return closeElement();
    }

    /** Adds a time in whole seconds, as the headers of an object have it. */
    @CanIgnoreReturnValue
    XmlDocument addTime(String name, long timeMillis) {
        return addElement(name, TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis)));
    }

    String finishDocument() {
        while (!openElementNames.isEmpty()) {
            closeElement();
        }
        return text.toString();
    }

    void sendDocument(HttpExchange exchange) throws IOException {
        exchange.sendBody(HttpStatus.OK_200, CONTENT_TYPE, finishDocument().getBytes(UTF_8));
    }
}
