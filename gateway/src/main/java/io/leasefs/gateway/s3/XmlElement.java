package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.leasefs.http.HttpExchange;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of a request's XML body. */
record XmlElement(String name, StringBuilder text, List<XmlElement> children) {
    /** Exceeds the longest list of 10,000 parts. */
    private static final int MAX_DOCUMENT_BYTES = 4 << 20;

    private static final int MAX_ELEMENT_COUNT = 100_000;
    private static final int MAX_DEPTH = 4;

    /** The growing buffer and its copy. */
    private static final int BUFFER_HEAP_FACTOR = 3;

    /** The decoded text, the parser's copy of it and the elements' texts, with two bytes per character. */
    private static final int TEXT_HEAP_FACTOR = 12;

    /** Also covers what the request derives from an element, such as an edit in flight. */
    private static final int ELEMENT_HEAP_BYTES = 400;

    /** Reads {@code body}, whose root must be {@code rootName}. A document type declaration, and so any entity, is refused. */
    static XmlElement readDocument(HttpExchange exchange, RequestBody body, String rootName) throws IOException {
        byte[] bytes = body.readAllBytes(MAX_DOCUMENT_BYTES, BUFFER_HEAP_FACTOR);
        exchange.reserveMemory((long) TEXT_HEAP_FACTOR * bytes.length);
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        XmlElement document = createElement("");
        var openElements = new ArrayDeque<>(List.of(document));
        try {
            // The JDK's parser prints to stderr if it has to decode invalid bytes itself.
            String text =
                    CharMatcher.is('\ufeff').trimLeadingFrom(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)));
            XMLStreamReader reader = factory.createXMLStreamReader(new StringReader(text));
            int elementCount = 0;
            while (reader.hasNext()) {
                switch (reader.next()) {
                    case XMLStreamConstants.START_ELEMENT -> {
                        if (++elementCount > MAX_ELEMENT_COUNT || openElements.size() > MAX_DEPTH) {
                            throw createMalformed("it has more than %d elements or %d levels"
                                    .formatted(MAX_ELEMENT_COUNT, MAX_DEPTH));
                        }
                        exchange.reserveMemory(ELEMENT_HEAP_BYTES);
                        XmlElement element = createElement(reader.getLocalName());
                        openElements.element().children.add(element);
                        openElements.push(element);
                    }
                    case XMLStreamConstants.END_ELEMENT -> openElements.pop();
                    case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA ->
                        openElements.element().text.append(reader.getText());
                    case XMLStreamConstants.DTD -> throw createMalformed("it has a document type declaration");
                    default -> {}
                }
            }
        } catch (XMLStreamException | CharacterCodingException _) {
            throw createMalformed("it is not well-formed XML in UTF-8");
        }
        return document.listChildren(rootName).stream()
                .findFirst()
                .orElseThrow(() -> createMalformed("its root is not " + rootName));
    }

    static S3Exception createMalformed(String reason) {
        return S3Exception.createBadRequest("MalformedXML", "the body is not valid: " + reason);
    }

    List<XmlElement> listChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName)).toList();
    }

    /** Returns the text of the first child with this name, or the empty string. */
    String getChildText(String childName) {
        List<XmlElement> matches = listChildren(childName);
        return matches.isEmpty() ? "" : matches.getFirst().text.toString();
    }

    private static XmlElement createElement(String name) {
        return new XmlElement(name, new StringBuilder(), new ArrayList<>());
    }
}
