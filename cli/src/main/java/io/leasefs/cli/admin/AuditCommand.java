package io.leasefs.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.AuditPart;
import io.leasefs.protocol.wire.ReadAudit;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "audit",
        description =
                "Print the destructive and administrative operations that the metadata servers have recorded, as JSON lines.")
final class AuditCommand extends ConnectedCommand {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Option(
            names = "--since",
            paramLabel = "DURATION",
            defaultValue = "1d",
            description = "How far to look back (default: 1d).")
    Duration period;

    @Option(names = "--token", paramLabel = "NAME", description = "Only the operations of this token.")
    @Nullable
    String tokenName;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        Instant startTime = Instant.ofEpochMilli(Math.max(0, System.currentTimeMillis() - period.toMillis()));
        // Every server logs an identical line for each edit, so a set removes the duplicates. Each line starts with its
        // time, so the lines sort chronologically.
        var lines = new TreeSet<String>();
        for (String address : connection.fetchGroupStatus().responsesByAddress().keySet()) {
            try {
                collectLines(connection, address, startTime, lines);
            } catch (LeaseFsException error) {
                reportFailure(new IOException(
                        "the commands that %s answered are missing: %s".formatted(address, error.getMessage()), error));
            }
        }
        for (String line : lines) {
            stdout.printLine("%s", line);
        }
    }

    private void collectLines(AdminConnection connection, String address, Instant startTime, Set<String> lines)
            throws LeaseFsException {
        AuditPart part = AuditPart.newBuilder()
                .setContinuation(ReadAudit.newBuilder().setSinceMillis(startTime.toEpochMilli()))
                .build();
        while (part.hasContinuation()) {
            part = connection
                    .sendCommand(address, AdminRequest.newBuilder().setReadAudit(part.getContinuation()))
                    .getAuditPart();
            part.getLines()
                    .toStringUtf8()
                    .lines()
                    .filter(line -> isSelected(line, startTime))
                    .forEach(lines::add);
        }
    }

    private boolean isSelected(String line, Instant startTime) {
        try {
            JsonNode event = JSON.readTree(line);
            return !Instant.parse(event.path("time").asText()).isBefore(startTime)
                    && (tokenName == null
                            || tokenName.equals(event.path("token").asText()));
        } catch (IOException | DateTimeParseException _) {
            // A crash truncated the line. The server wrote its edit again when it replayed the log.
            return false;
        }
    }
}
