package io.leasefs.cli.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Add or change the feeds of a file, and leave all others as they are.",
            "Each line is 'DIRECTORY URL [segment-time=TIME] [receivers=N] [paused=true|false]', is empty or starts with #. If a line is invalid, nothing changes."
        })
final class FeedImportCommand extends ClientCommand {
    /** A directory can contain spaces, and a URL cannot. */
    private static final Pattern LINE = Pattern.compile("(/.*?)\\s+(\\w+://\\S*)(.*)");

    private static final Splitter OPTION_SPLITTER = Splitter.onPattern("\\s+").omitEmptyStrings();

    @Parameters(paramLabel = "FILE", description = "A local file, or - for stdin.")
    String fileName;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        byte[] bytes = fileName.equals("-") ? System.in.readAllBytes() : Files.readAllBytes(Path.of(fileName));
        List<FeedDefinition> definitions = parseLines(bytes);
        client.getIngestClient().importFeeds(definitions);
        stdout.printLine("Imported %d feeds", definitions.size());
    }

    /** No message quotes a line, because any part of a malformed one can be a password. */
    static List<FeedDefinition> parseLines(byte[] bytes) throws IOException {
        List<String> lines = new String(bytes, ISO_8859_1).lines().toList();
        var definitions = new ArrayList<FeedDefinition>();
        for (int index = 0; index < lines.size(); index++) {
            ByteString lineBytes = ByteString.copyFrom(lines.get(index), ISO_8859_1);
            String line = lineBytes.toStringUtf8().replace("\uFEFF", "").strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    checkArgument(lineBytes.isValidUtf8(), "expected text in UTF-8");
                    definitions.add(FeedDefinitions.validateDefinition(parseLine(line)));
                }
            } catch (IllegalArgumentException | LeaseFsException error) {
                throw new IOException("line %d: %s".formatted(index + 1, error.getMessage()), error);
            }
        }
        return definitions;
    }

    private static FeedDefinition parseLine(String line) {
        Matcher match = LINE.matcher(line);
        checkArgument(match.matches() && !match.group(1).contains("://"), "expected an absolute directory and a URL");
        FeedDefinition.Builder definition = FeedDefinition.newBuilder()
                .setDirectory(match.group(1))
                .setSource(ByteString.copyFromUtf8(match.group(2)));
        for (String option : OPTION_SPLITTER.split(match.group(3))) {
            String value = option.substring(option.indexOf('=') + 1);
            if (option.startsWith("segment-time=")) {
                definition.setSegmentMillis(Units.parseDuration(value).toMillis());
            } else if (option.startsWith("receivers=")) {
                definition.setReceiverCount(Objects.requireNonNullElse(Ints.tryParse(value), 0));
            } else {
                checkArgument(
                        option.matches("paused=(true|false)"),
                        "expected segment-time=TIME, receivers=N or paused=true|false after the URL");
                definition.setIsPaused(Boolean.parseBoolean(value));
            }
        }
        return definition.build();
    }
}
