package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.protocol.security.Permission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the keys of a limited token reveal, and what the audit log records of them. */
class S3AccessTest extends S3TestCase {
    @Test
    void auditsEveryRefusedEdit() throws Exception {
        assertOutcome("ok", "PUT", "/own/deleted", "1");
        assertOutcome("ok", "PUT", "/own/replaced", "1");
        assertOutcome("ok", "PUT", "/own/uploaded", "1");
        LeaseFsClient camera = useToken("audited", Permission.RECORD, Permission.READ);

        assertOutcome("AccessDenied", "DELETE", "/own/deleted", "");
        assertOutcome("AccessDenied", "PUT", "/foreign", "2");
        assertOutcome("AccessDenied", "PUT", "/own/replaced", "2");
        assertOutcome("AccessDenied", "POST", "/own/uploaded?uploads", "");
        assertOutcome("PreconditionFailed", "PUT", "/own/deleted", "2", "if-none-match", "*");
        keys = camera.getS3Credentials();
        assertOutcome("AccessDenied", "PUT", "/own/read-only", "2");

        // The log keeps its order, so the line of this edit follows those of the refusals.
        gateway.client.renamePath(bucket + "/own/deleted", bucket + "/last", false);
        waitUntil(
                "the log has the rename",
                () -> !listAuditLines(bucket + "/last").isEmpty());
        List<String> lines = listAuditLines("\"token\":\"audited\"");
        assertThat(lines).hasSize(5).allMatch(line -> line.contains("permission_denied"));
        for (String key : List.of("/own/deleted", "/foreign", "/own/replaced", "/own/uploaded", "/own/read-only")) {
            assertThat(lines).anyMatch(line -> line.contains(bucket + key));
        }
    }

    @Test
    void listsForeignUploadsOnlyWithReadPermission() throws Exception {
        String foreignUpload =
                "/own/a?uploadId=" + sendRequest("POST", "/own/a?uploads", "").getElement("UploadId");
        assertOutcome("ok", "PUT", foreignUpload + "&partNumber=1", "secret");
        useToken("recorder", Permission.RECORD);
        String ownUpload =
                "/own/b?uploadId=" + sendRequest("POST", "/own/b?uploads", "").getElement("UploadId");

        Reply listing = sendRequest("GET", "?max-uploads=1&prefix=own%2F&uploads", "");

        assertThat(listing.text()).contains("<Key>own/b<").doesNotContain("own/a");
        assertThat(listing.getElement("IsTruncated")).isEqualTo("false");
        assertOutcome("ok", "GET", ownUpload, "");
        assertOutcome("AccessDenied", "GET", foreignUpload, "");

        useToken("reader", Permission.RECORD, Permission.READ);
        assertThat(sendRequest("GET", "?prefix=own%2F&uploads", "").text()).contains("<Key>own/a<", "<Key>own/b<");
        assertOutcome("ok", "GET", foreignUpload, "");
    }

    private LeaseFsClient useToken(String name, Permission... permissions) throws IOException {
        LeaseFsClient client = gateway.client.withToken(
                gateway.client.createToken(name, Set.of(permissions), List.of(bucket + "/own")));
        keys = new ObjectClient(client).getWriteCredentials();
        return client;
    }

    private static List<String> listAuditLines(String text) throws IOException {
        var lines = new ArrayList<String>();
        try (Stream<Path> files = Files.list(gateway.cluster.getDirectory().resolve("metadata-1/audit"))) {
            for (Path file : files.toList()) {
                Files.readAllLines(file).stream()
                        .filter(line -> line.contains(text))
                        .forEach(lines::add);
            }
        }
        return lines;
    }
}
