package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.ObjectClient;
import io.leasefs.client.read.CaptureMarkPage;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.CaptureTime;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies and completions. A stopped chunk server holds one back between its read and its publication. */
class S3CopyTest extends S3TestCase {
    @Test
    void decodesPlusOfSourceAsSpace() throws Exception {
        assertOutcome("ok", "PUT", "/gate%201", "space");
        assertOutcome("ok", "PUT", "/gate%2B1", "plus");
        String upload =
                "/part?uploadId=" + sendRequest("POST", "/part?uploads", "").getElement("UploadId");

        assertOutcome("ok", "PUT", "/a", "", "x-amz-copy-source", bucket + "/gate+1");
        assertOutcome("ok", "PUT", "/b", "", "x-amz-copy-source", bucket + "/gate%2B1");
        Reply part = sendRequest("PUT", upload + "&partNumber=1", "", "x-amz-copy-source", bucket + "/gate+1");
        assertOutcome("ok", "POST", upload, formatParts(1, part.getElement("ETag")));

        assertThat(readText("/a")).isEqualTo("space");
        assertThat(readText("/b")).isEqualTo("plus");
        assertThat(readText("/part")).isEqualTo("space");
    }

    @Test
    void copiesKeepCaptureTimes() throws Exception {
        var expectedMarks = List.of(
                new CaptureMark(0, new CaptureTime(1_000_000, true, true)),
                new CaptureMark(10, new CaptureTime(2_000_000, true, false)),
                new CaptureMark(20, new CaptureTime(3_000_000, false, false)));
        try (LeaseFsOutputStream output = gateway.client.createFile(bucket + "/a")) {
            for (CaptureMark mark : expectedMarks) {
                output.startPacket(mark.time());
                output.write(new byte[10]);
            }
        }
        String upload =
                "/parts?uploadId=" + sendRequest("POST", "/parts?uploads", "").getElement("UploadId");

        assertOutcome("ok", "PUT", "/a", "", "x-amz-copy-source", bucket + "/a", "x-amz-metadata-directive", "REPLACE");
        Reply part = sendRequest("PUT", upload + "&partNumber=1", "", "x-amz-copy-source", bucket + "/a");
        assertOutcome("ok", "POST", upload, formatParts(1, part.getElement("ETag")));

        for (String key : List.of("/a", "/parts")) {
            try (LeaseFsInputStream input = gateway.client.openFile(bucket + key)) {
                assertThat(ObjectClient.readCaptureMarkPage(input, 0, 30).marks())
                        .isEqualTo(expectedMarks);
            }
        }
    }

    @Test
    void copiesManyCaptureMarksInBoundedPages() throws Exception {
        var expectedMarks = new ArrayList<CaptureMark>();
        int length = 2 * CaptureMarks.MAX_RESPONSE_MARK_COUNT + 1;
        try (LeaseFsOutputStream output = gateway.client.createFile(bucket + "/a")) {
            for (int offset = 0; offset < length; offset++) {
                expectedMarks.add(new CaptureMark(offset, new CaptureTime(1_000_000 + offset, false, false)));
                output.startPacket(expectedMarks.getLast().time());
                output.write(offset);
            }
        }

        assertOutcome("ok", "PUT", "/b", "", "x-amz-copy-source", bucket + "/a");

        assertThat(gateway.readFile(bucket + "/b")).isEqualTo(gateway.readFile(bucket + "/a"));
        var marks = new ArrayList<CaptureMark>();
        try (LeaseFsInputStream input = gateway.client.openFile(bucket + "/b")) {
            for (long offset = 0; offset < length; ) {
                CaptureMarkPage page = ObjectClient.readCaptureMarkPage(input, offset, length);
                assertThat(page.marks().size()).isLessThanOrEqualTo(CaptureMarks.MAX_RESPONSE_MARK_COUNT);
                marks.addAll(page.marks());
                offset = page.endOffset();
            }
        }
        assertThat(marks).isEqualTo(expectedMarks);
    }

    @Test
    void metadataUpdateKeepsLaterPut() throws Exception {
        assertOutcome("ok", "PUT", "/a", "old");

        runBesideRefusedCopy("/a", () -> assertOutcome("ok", "PUT", "/a", ""), "x-amz-metadata-directive", "REPLACE");

        assertThat(readText("/a")).isEmpty();
    }

    @Test
    void metadataUpdateKeepsLaterDeletion() throws Exception {
        assertOutcome("ok", "PUT", "/a", "old");

        runBesideRefusedCopy(
                "/a", () -> assertOutcome("ok", "DELETE", "/a", ""), "x-amz-metadata-directive", "REPLACE");

        assertOutcome("NoSuchKey", "GET", "/a", "");
    }

    @Test
    void metadataUpdateKeepsLaterAppend() throws Exception {
        assertOutcome("ok", "PUT", "/a", "old");

        try (InputStream body = startBlockedRequest(
                "PUT", "/a", "", "x-amz-copy-source", bucket + "/a", "x-amz-metadata-directive", "REPLACE")) {
            try (OutputStream _ = gateway.client.appendFile(bucket + "/a")) {
                // The append changes the ETag even without a byte.
            } finally {
                gateway.cluster.restartChunkServer(0);
            }

            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @Test
    void sourceConditionHoldsAtPublication() throws Exception {
        String tag = sendRequest("PUT", "/a", "old").getHeader("ETag");

        runBesideRefusedCopy("/b", () -> assertOutcome("ok", "PUT", "/a", ""), "x-amz-copy-source-if-match", tag);

        assertOutcome("NoSuchKey", "GET", "/b", "");
    }

    @Test
    void completionThatFailsAfterItsStatusEndsWithoutItsLastChunk() throws Exception {
        String upload = "/a?uploadId=" + sendRequest("POST", "/a?uploads", "").getElement("UploadId");
        String parts = formatParts(
                1, sendRequest("PUT", upload + "&partNumber=1", "part").getHeader("ETag"));

        try (InputStream body = startBlockedRequest("POST", upload, parts, "if-none-match", "*")) {
            try {
                assertOutcome("ok", "PUT", "/a", "");
            } finally {
                gateway.cluster.restartChunkServer(0);
            }

            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
        assertOutcome("PreconditionFailed", "POST", upload, parts, "if-none-match", "*");
    }

    @Test
    void awsSdkGetsTheCodeOfLateFailure() throws Exception {
        String tag = sendRequest("PUT", "/a", "old").getHeader("ETag");

        try (InputStream body = startBlockedRequest(
                "PUT",
                "/b",
                "",
                "x-amz-copy-source",
                bucket + "/a",
                "x-amz-copy-source-if-match",
                tag,
                "amz-sdk-invocation-id",
                "1")) {
            try {
                assertOutcome("ok", "DELETE", "/a", "");
            } finally {
                gateway.cluster.restartChunkServer(0);
            }

            assertThat(new String(body.readAllBytes(), UTF_8)).contains("<Error><Code>PreconditionFailed<");
        }
    }

    /** At one byte per second, the lowest rate that the AWS SDK for C++ accepts, these bytes would outlast the flush's timeout. */
    @Test
    void slowCopySendsSeveralBytesPerSecond() throws Exception {
        assertOutcome("ok", "PUT", "/a", "content");

        try (InputStream body = startBlockedRequest("PUT", "/b", "", "x-amz-copy-source", bucket + "/a")) {
            try {
                assertThat(new String(body.readNBytes(120), UTF_8)).endsWith(" ".repeat(80));
            } finally {
                gateway.cluster.restartChunkServer(0);
            }

            assertThat(new String(body.readAllBytes(), UTF_8).strip()).startsWith("<CopyObjectResult");
        }
        assertThat(readText("/b")).isEqualTo("content");
    }

    /** Runs {@code change} while a copy of the key "a" to {@code targetKey} waits, and asserts that the copy then fails. */
    private void runBesideRefusedCopy(String targetKey, Change change, String headerName, String headerValue)
            throws Exception {
        try (InputStream body = startBlockedRequest(
                "PUT", targetKey, "", "x-amz-copy-source", bucket + "/a", headerName, headerValue)) {
            try {
                change.applyChange();
            } finally {
                gateway.cluster.restartChunkServer(0);
            }

            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    /** Returns the response's body once its status 200 has arrived. The request waits until the first chunk server restarts. */
    private InputStream startBlockedRequest(String method, String target, String body, String... headers)
            throws Exception {
        gateway.cluster.getChunkServers().getFirst().close();
        HttpResponse<InputStream> response = gateway.http.send(
                signRequest(method, target, headers)
                        .builder()
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body();
    }

    private interface Change {
        void applyChange() throws Exception;
    }
}
