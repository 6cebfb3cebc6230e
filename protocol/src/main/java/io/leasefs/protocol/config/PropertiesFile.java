package io.leasefs.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A UTF-8 file in the syntax of {@link Properties}, read strictly: an unknown, duplicate, missing, empty or invalid
 * setting is an error that names the key and the file. A byte order mark, CRLF and surrounding spaces are ignored.
 */
public final class PropertiesFile {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults();

    /** Reads a file that a setting names. */
    public interface FileLoader<T> {
        T loadFile(Path path) throws IOException;
    }

    private final Path path;
    private final Map<String, String> values = new HashMap<>();

    private PropertiesFile(Path path) {
        this.path = path;
    }

    /** Reads {@code path}, which may set each of {@code knownKeys} once and nothing else. */
    public static PropertiesFile load(Path path, Collection<String> knownKeys) throws ConfigException {
        return load(path, knownKeys, List.of());
    }

    /** Also ignores {@code obsoleteKeys}. */
    public static PropertiesFile load(Path path, Collection<String> knownKeys, Collection<String> obsoleteKeys)
            throws ConfigException {
        var file = new PropertiesFile(path);
        for (Map.Entry<String, String> entry : parseEntries(path, readText(path))) {
            String key = entry.getKey();
            if (obsoleteKeys.contains(key)) {
                continue;
            }
            if (!knownKeys.contains(key)) {
                throw file.createError(
                        key,
                        "is unknown; the settings are "
                                + String.join(", ", knownKeys.stream().sorted().toList()));
            }
            if (file.values.put(key, entry.getValue()) != null) {
                throw file.createError(key, "is set more than once");
            }
        }
        return file;
    }

    public Path getPath() {
        return path;
    }

    public boolean hasKey(String key) {
        return values.containsKey(key);
    }

    /** Returns a required, nonempty value. */
    public String getString(String key) throws ConfigException {
        String value = values.get(key);
        if (value == null || value.isEmpty()) {
            throw createError(key, value == null ? "is missing" : "is empty");
        }
        return value;
    }

    /** Returns a required value. {@code parser} rejects it with an {@link IllegalArgumentException}. */
    public <T> T getValue(String key, Function<String, T> parser) throws ConfigException {
        try {
            return parser.apply(getString(key));
        } catch (IllegalArgumentException error) {
            throw createError(key, "is invalid: " + error.getMessage());
        }
    }

    /** Returns an optional value. {@code parser} rejects it with an {@link IllegalArgumentException}. */
    public <T> T getValue(String key, Function<String, T> parser, T defaultValue) throws ConfigException {
        return hasKey(key) ? getValue(key, parser) : defaultValue;
    }

    public long getSize(String key, long defaultBytes) throws ConfigException {
        return getValue(key, Units::parseSize, defaultBytes);
    }

    public Duration getDuration(String key, Duration defaultDuration) throws ConfigException {
        return getValue(key, Units::parseDuration, defaultDuration);
    }

    public int getInteger(String key, int defaultValue) throws ConfigException {
        return getValue(key, PropertiesFile::parseInteger, defaultValue);
    }

    public String getAddress(String key) throws ConfigException {
        return getValue(key, Addresses::validateAddress);
    }

    public ImmutableList<String> getAddresses(String key) throws ConfigException {
        return getList(key, Addresses::validateAddress);
    }

    /** Returns a required, comma-separated list of distinct, nonempty elements. */
    public <T> ImmutableList<T> getList(String key, Function<String, T> elementParser) throws ConfigException {
        return getValue(key, text -> {
            var seenElements = new HashSet<String>();
            ImmutableList.Builder<T> elements = ImmutableList.builder();
            for (String element : LIST_SPLITTER.split(text)) {
                if (element.isEmpty()) {
                    throw new IllegalArgumentException("\"" + text + "\" has an empty element");
                }
                if (!seenElements.add(element)) {
                    throw new IllegalArgumentException("\"" + element + "\" is listed more than once");
                }
                elements.add(elementParser.apply(element));
            }
            return elements.build();
        });
    }

    /** Reads the file or directory that {@code key} names. A relative path is resolved against this file's directory. */
    public <T> T readReferencedFile(String key, FileLoader<T> loader) throws ConfigException {
        Path referencedPath = getValue(key, path::resolveSibling);
        try {
            return loader.loadFile(referencedPath);
        } catch (IOException error) {
            throw createError(key, "is invalid: " + error.getMessage());
        }
    }

    /** Returns an exception with the message "FILE: setting KEY {@code problem}". */
    public ConfigException createError(String key, String problem) {
        return new ConfigException("%s: setting \"%s\" %s".formatted(path, key, problem));
    }

    /** Returns an exception that names this file, for a value that a settings constructor rejected. */
    public ConfigException createError(IllegalArgumentException rejection) {
        return new ConfigException(path + ": " + rejection.getMessage());
    }

    private static int parseInteger(String text) {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException error) {
            throw new IllegalArgumentException("\"" + text + "\" is not a 32-bit integer", error);
        }
    }

    /** Reads a small UTF-8 file, without its byte order mark. */
    public static String readText(Path path) throws ConfigException {
        byte[] bytes;
        try (InputStream input = Files.newInputStream(path)) {
            bytes = input.readNBytes(MAX_FILE_BYTES + 1);
        } catch (NoSuchFileException error) {
            throw new ConfigException(path + ": configuration file does not exist");
        } catch (AccessDeniedException error) {
            throw new ConfigException(path + ": cannot read configuration file: permission denied");
        } catch (IOException error) {
            throw new ConfigException(path + ": cannot read configuration file: " + error.getMessage());
        }
        if (bytes.length > MAX_FILE_BYTES) {
            throw new ConfigException(path + ": configuration file exceeds " + Units.formatSize(MAX_FILE_BYTES));
        }
        for (byte value : bytes) {
            if (value == 0) {
                throw new ConfigException(path + ": file has NUL bytes, so it is UTF-16 or binary; save it as UTF-8");
            }
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        try {
            return CharMatcher.is('\uFEFF')
                    .trimLeadingFrom(UTF_8.newDecoder().decode(buffer).toString());
        } catch (CharacterCodingException error) {
            throw new ConfigException(
                    "%s: byte %d is not valid UTF-8; save the file as UTF-8".formatted(path, buffer.position()));
        }
    }

    private static List<Map.Entry<String, String>> parseEntries(Path path, String text) throws ConfigException {
        var entries = new ArrayList<Map.Entry<String, String>>();
        var collector = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                CharMatcher whitespace = CharMatcher.whitespace();
                entries.add(Map.entry(whitespace.trimFrom((String) key), whitespace.trimFrom((String) value)));
                return null;
            }
        };
        try {
            collector.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException error) {
            throw new ConfigException(path + ": " + error.getMessage() + " Write a literal backslash as \\\\.");
        }
        return entries;
    }
}
