package io.leasefs.cli.file;

import io.leasefs.cli.common.StandardOutput;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --json} option of a command that prints one list of fields. */
final class FieldsOption {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;

    void printFields(StandardOutput stdout, Map<String, Object> fields) throws IOException {
        if (isJson) {
            stdout.printJson(json -> StandardOutput.writeFields(json, fields));
        } else {
            stdout.printFields(fields);
        }
    }
}
