package io.leasefs.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.errorprone.annotations.FormatMethod;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Unbuffered stdout. Unlike {@link System#out}, it reports a failed write. */
public final class StandardOutput extends OutputStream {
    private final OutputStream stream = new FileOutputStream(FileDescriptor.out);

    /** The reader of stdout has exited, as {@code head} does. */
    public static final class BrokenPipeException extends IOException {
        private BrokenPipeException(IOException cause) {
            super("stdout is closed", cause);
        }
    }

    /** Writes the fields of a JSON object. */
    public interface JsonFieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            stream.write(bytes, offset, length);
        } catch (IOException error) {
            // The JDK exposes EPIPE only as its message. bin/leasefs sets a locale that does not translate it.
            throw "Broken pipe".equals(error.getMessage())
                    ? new BrokenPipeException(error)
                    : new IOException("cannot write to stdout: " + error.getMessage(), error);
        }
    }

    @FormatMethod
    public void printLine(String format, Object... arguments) throws IOException {
        write((String.format(Locale.ROOT, format, arguments) + "\n").getBytes(UTF_8));
    }

    /** Prints one JSON object on one line. */
    public void printJson(JsonFieldWriter fieldWriter) throws IOException {
        var text = new StringWriter();
        try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
            json.writeStartObject();
            fieldWriter.writeFields(json);
            json.writeEndObject();
        }
        printLine("%s", text);
    }

    /** Prints one JSON array of objects on one line. */
    public void printJsonArray(List<JsonFieldWriter> fieldWriters) throws IOException {
        var text = new StringWriter();
        try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
            json.writeStartArray();
            for (JsonFieldWriter fieldWriter : fieldWriters) {
                json.writeStartObject();
                fieldWriter.writeFields(json);
                json.writeEndObject();
            }
            json.writeEndArray();
        }
        printLine("%s", text);
    }

    /** Writes {@code fields}, whose values are strings, numbers or booleans. */
    public static void writeFields(JsonGenerator json, Map<String, Object> fields) throws IOException {
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            json.writeObjectField(field.getKey(), field.getValue());
        }
    }

    /** Prints one line for each of {@code fields}. */
    public void printFields(Map<String, Object> fields) throws IOException {
        printTable(fields.entrySet().stream()
                .map(field -> List.of(field.getKey(), field.getValue().toString()))
                .toList());
    }

    /** Prints {@code rows}, which have equal sizes, in left-aligned columns. */
    public void printTable(List<List<String>> rows) throws IOException {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            printLine("%s", line.toString().stripTrailing());
        }
    }
}
