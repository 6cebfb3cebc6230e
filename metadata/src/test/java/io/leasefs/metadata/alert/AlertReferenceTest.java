package io.leasefs.metadata.alert;

import static java.util.stream.Collectors.joining;

import io.leasefs.testkit.GeneratedPages;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class AlertReferenceTest {
    @Test
    void pageIsCurrent() throws IOException {
        GeneratedPages.assertPageIsCurrent("reference/alerts.md", """
            # Alerts

            `admin status`, the [status page and the metrics](monitoring.md) show these.
            A command in **bold** can lose acknowledged data. Use it only when the named servers or disks will not return.

            ## Critical

            %s

            ## Warnings

            %s
            """.formatted(
                        formatTable(AlertKind.Severity.CRITICAL), formatTable(AlertKind.Severity.WARNING)));
    }

    private static String formatTable(AlertKind.Severity severity) {
        return Arrays.stream(AlertKind.values())
                .filter(kind -> kind.getSeverity() == severity)
                .map(kind -> "| `%s` | %s | %s |".formatted(kind.getName(), kind.getCause(), kind.getRemedy()))
                .collect(joining("\n", "| alert | cause | remedy |\n|---|---|---|\n", ""));
    }
}
