package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Ints;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.ObjectClient;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.TrashEntryStatus;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** S3's writes on an embedded cluster with two gateways. {@code S3Test} uses real clients. */
class S3WriteTest extends S3TestCase {
    private static final String CHECK_TEXT = "123456789";
    private static final String LARGE_TEXT = CHECK_TEXT.repeat(20_000);
    private static final String PART_TEXT = "p".repeat(5 << 20);

    @Test
    void storesHeadersAndMovesReplacedAndDeletedObjectsToTheTrash() throws Exception {
        assertOutcome("ok", "PUT", "/d/a", "old");
        Reply put =
                sendRequest("PUT", "/d/a", "new", "content-type", "text/html; charset=utf-8", "x-amz-meta-job", "7");
        Reply get = sendRequest("GET", "/d/a", "");

        assertThat(get.text()).isEqualTo("new");
        assertThat(get.getHeader("ETag")).isEqualTo(put.getHeader("ETag"));
        assertThat(Stream.of("Content-Type", "x-amz-meta-job", "Content-Security-Policy")
                        .map(get::getHeader))
                .containsExactly("text/html; charset=utf-8", "7", "sandbox");
        assertOutcome("ok", "DELETE", "/d/a", "");
        assertOutcome("ok", "DELETE", "/d/a", "");
        assertThat(gateway.client.listTrashPage(bucket, null).getEntriesList())
                .extracting(TrashEntryStatus::getCause)
                .containsExactly(DeletionCause.OVERWRITTEN, DeletionCause.DELETED);
        assertThat(gateway.client.listDirectory(bucket)).isEmpty();
    }

    @Test
    void verifiesEveryChecksum() throws Exception {
        // The published check values of "123456789".
        Map<String, String> hexValues = Map.of(
                "x-amz-checksum-crc32", "cbf43926",
                "x-amz-checksum-crc32c", "e3069283",
                "x-amz-checksum-crc64nvme", "ae8b14860a799888",
                "x-amz-checksum-sha1", "f7c3bc1d808e04732adf679965ccc34ca7ae3441",
                "content-md5", "25f9e794323b453885f5181f1b624d0b");
        for (Map.Entry<String, String> entry : hexValues.entrySet()) {
            String value = BaseEncoding.base64().encode(HexFormat.of().parseHex(entry.getValue()));
            assertOutcome("ok", "PUT", "/a", CHECK_TEXT, entry.getKey(), value);
            assertOutcome("BadDigest", "PUT", "/a", LARGE_TEXT, entry.getKey(), value);
            assertThat(sendRequest("GET", "/a", "", "x-amz-checksum-mode", "ENABLED")
                            .getHeader(entry.getKey()))
                    .isEqualTo(entry.getKey().startsWith("x-amz-") ? value : "");
        }
        assertOutcome("XAmzContentSHA256Mismatch", "PUT", "/a", "x", "x-amz-content-sha256", "0".repeat(64));
        assertThat(readText("/a")).isEqualTo(CHECK_TEXT);
    }

    @Test
    void decodesChunksAndRefusesMalformedOnes() throws Exception {
        String checksum = BaseEncoding.base64()
                .encode(Ints.toByteArray(
                        Hashing.crc32().hashString(LARGE_TEXT, UTF_8).asInt()));
        String chunks =
                "9\r\n%s\r\n%x\r\n%s\r\n".formatted(CHECK_TEXT, LARGE_TEXT.length() - 9, LARGE_TEXT.substring(9));
        String trailer = "0\r\nx-amz-checksum-crc32:" + checksum + "\r\n\r\n";
        String[] headers = {
            "x-amz-content-sha256",
            "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            "content-encoding",
            "aws-chunked",
            "x-amz-trailer",
            "x-amz-checksum-crc32",
            "x-amz-decoded-content-length",
            Integer.toString(LARGE_TEXT.length())
        };

        assertOutcome("IncompleteBody", "PUT", "/a", chunks, headers);
        assertOutcome("IncompleteBody", "PUT", "/a", "1\r\nx\r\n" + trailer, headers);
        assertOutcome("MalformedTrailerError", "PUT", "/a", chunks + "0\r\n\r\n", headers);
        assertOutcome("BadDigest", "PUT", "/a", chunks.replace("789\r", "780\r") + trailer, headers);
        assertOutcome("InvalidRequest", "PUT", "/a", "1\r\nxx\r\n", headers);
        assertOutcome("InvalidRequest", "PUT", "/a", "f".repeat(300), headers);
        assertOutcome("InvalidRequest", "PUT", "/a", trailer, "x-amz-decoded-content-length", "0");
        assertThat(gateway.client.listDirectory(bucket)).isEmpty();
        assertOutcome("ok", "PUT", "/a", chunks + trailer, headers);
        Reply get = sendRequest("GET", "/a", "", "x-amz-checksum-mode", "ENABLED");
        assertThat(get.text()).isEqualTo(LARGE_TEXT);
        assertThat(Stream.of("x-amz-checksum-crc32", "Content-Encoding").map(get::getHeader))
                .containsExactly(checksum, "");
    }

    @Test
    void verifiesSignedChunks() throws Exception {
        S3Requests.SignedRequest request =
                signRequest("PUT", "/a", "x-amz-content-sha256", S3Names.SIGNED_CHUNKS_PAYLOAD);
        var body = new StringBuilder();
        String signature = request.signature();
        for (String chunk : List.of("first", "second", "")) {
            String text = String.join(
                    "\n",
                    "AWS4-HMAC-SHA256-PAYLOAD",
                    request.timeAndScope(),
                    signature,
                    Hashing.sha256().hashBytes(new byte[0]).toString(),
                    Hashing.sha256().hashString(chunk, UTF_8).toString());
            signature = request.signer().hashString(text, UTF_8).toString();
            body.append("%x;chunk-signature=%s\r\n%s\r\n".formatted(chunk.length(), signature, chunk));
        }

        assertThat(sendRequest(request.builder(), "PUT", body.toString()).getOutcome())
                .isEqualTo("ok");
        assertThat(sendRequest(request.builder(), "PUT", body.toString().replace("second", "sekond"))
                        .getOutcome())
                .isEqualTo("SignatureDoesNotMatch");
        assertThat(readText("/a")).isEqualTo("firstsecond");
    }

    @Test
    void appliesConditions() throws Exception {
        assertOutcome("NoSuchKey", "PUT", "/a", "0", "if-match", "*");
        String firstTag = sendRequest("PUT", "/a", "1", "if-none-match", "*").getHeader("ETag");
        assertOutcome("PreconditionFailed", "PUT", "/a", "2", "if-none-match", "*");
        assertOutcome("ok", "PUT", "/a", "3", "if-match", firstTag);
        assertOutcome("PreconditionFailed", "PUT", "/a", "4", "if-match", firstTag);
        assertOutcome("PreconditionFailed", "DELETE", "/a", "", "if-match", firstTag);
        assertOutcome(
                "PreconditionFailed",
                "PUT",
                "/b",
                "",
                "x-amz-copy-source",
                bucket + "/a",
                "x-amz-copy-source-if-match",
                firstTag);
        assertThat(readText("/a")).isEqualTo("3");
    }

    @Test
    void continuesMultipartUploadAtAnotherGateway() throws Exception {
        assertOutcome("ok", "PUT", "/source", CHECK_TEXT);
        String upload = "/a?uploadId="
                + sendRequest("POST", "/a?uploads", "", "x-amz-meta-job", "7").getElement("UploadId");
        String replacedTag =
                sendRequest("PUT", upload + "&partNumber=2", "short").getHeader("ETag");
        address = gateway.secondAddress;
        String lastTag = sendRequest(
                        "PUT",
                        upload + "&partNumber=10",
                        "",
                        "x-amz-copy-source",
                        bucket + "/source",
                        "x-amz-copy-source-range",
                        "bytes=1-3")
                .getElement("ETag");
        assertOutcome("EntityTooSmall", "POST", upload, formatParts(2, replacedTag, 10, lastTag));
        String firstTag =
                sendRequest("PUT", upload + "&partNumber=2", PART_TEXT).getHeader("ETag");
        assertOutcome("ok", "PUT", upload + "&partNumber=2", PART_TEXT);
        assertOutcome("InvalidPart", "POST", upload, formatParts(2, replacedTag, 10, lastTag));
        assertOutcome("InvalidPartOrder", "POST", upload, formatParts(10, lastTag, 2, firstTag));
        assertOutcome("NoSuchKey", "GET", "/a", "");
        assertThat(sendRequest("GET", "?uploads", "").getElement("Key")).isEqualTo("a");
        assertThat(sendRequest("GET", upload + "&part-number-marker=2", "").getElement("ETag"))
                .isEqualTo(lastTag);

        address = gateway.address;
        Reply completion = sendRequest("POST", upload, formatParts(2, firstTag, 10, lastTag));

        Reply get = sendRequest("GET", "/a", "");
        assertThat(get.text().equals(PART_TEXT + "234")).isTrue();
        assertThat(get.getHeader("x-amz-meta-job")).isEqualTo("7");
        assertThat(get.getHeader("ETag")).isEqualTo(completion.getElement("ETag"));
        assertThat(sendRequest("POST", upload, formatParts(2, firstTag, 10, lastTag))
                        .text())
                .isEqualToIgnoringWhitespace(completion.text());
        assertOutcome("NoSuchUpload", "POST", upload, formatParts(2, replacedTag, 10, lastTag));
        assertOutcome("NoSuchUpload", "PUT", upload + "&partNumber=1", "late");
        assertThat(sendRequest("GET", "?uploads", "").getElement("Key")).isEmpty();
    }

    @Test
    void retryOfCompletionSucceedsAfterItsObjectHasGone() throws Exception {
        String uploadId = sendRequest("POST", "/a?uploads", "").getElement("UploadId");
        String upload = "/a?uploadId=" + uploadId;
        String tag = sendRequest("PUT", upload + "&partNumber=1", "part").getHeader("ETag");
        Reply completion = sendRequest("POST", upload, formatParts(1, tag));

        gateway.client.renamePath(bucket + "/a", bucket + "/b", false);
        assertThat(sendRequest("POST", upload, formatParts(1, tag)).text())
                .isEqualToIgnoringWhitespace(completion.text());
        assertOutcome("ok", "PUT", "/a", "later");
        assertThat(sendRequest("POST", upload, formatParts(1, tag)).text())
                .isEqualToIgnoringWhitespace(completion.text());

        assertThat(readText("/a")).isEqualTo("later");
        assertOutcome("NoSuchUpload", "POST", upload, formatParts(2, tag));
        assertOutcome("NoSuchUpload", "POST", "/c?uploadId=" + uploadId, formatParts(1, tag));
        assertOutcome("NoSuchUpload", "GET", upload, "");
    }

    /** Clients delete a tree by deleting each key of its listing. */
    @Test
    void listsTheDirectoriesThatWerePutAsKeys() throws Exception {
        List<String> keys = List.of("a.ts", "a/", "a/b/", "a/b/c/x", "a/d/e/", "f/x");
        for (String key : keys) {
            assertOutcome("ok", "PUT", "/" + key, "");
        }

        var listedKeys = new ArrayList<String>();
        for (String key = sendRequest("GET", "?max-keys=1", "").getElement("Key");
                !key.isEmpty() && listedKeys.size() <= keys.size();
                key = sendRequest("GET", "?marker=" + S3Names.encodeComponent(key) + "&max-keys=1", "")
                        .getElement("Key")) {
            listedKeys.add(key);
        }

        assertThat(listedKeys).isEqualTo(keys);
        assertThat(sendRequest("GET", "", "").text().split("<Contents>", -1)).hasSize(keys.size() + 1);
        assertOutcome("ok", "DELETE", "/a/", "");
        assertThat(sendRequest("GET", "?prefix=a%2F", "").getElement("Key")).isEqualTo("a/b/");
        for (String key : keys) {
            assertOutcome("ok", "DELETE", "/" + key, "");
        }
        assertThat(gateway.client.listDirectory(bucket)).isEmpty();
    }

    @Test
    void protectsLiveAndHeldFiles() throws Exception {
        try (LeaseFsOutputStream recording = gateway.client.createFile(bucket + "/live")) {
            recording.write('a');
            recording.flush();
            assertOutcome("ObjectIsOpen", "PUT", "/live", "x");
            assertOutcome("ObjectIsOpen", "POST", "/live?uploads", "");
            assertOutcome("ObjectIsOpen", "DELETE", "/live", "");
            assertOutcome("ok", "PUT", "/copy", "", "x-amz-copy-source", bucket + "/live");
            assertThat(sendRequest("HEAD", "/live", "").getHeader("x-amz-storage-class"))
                    .isEqualTo("OPEN");
            assertThat(sendRequest("GET", "?prefix=live", "").getElement("StorageClass"))
                    .isEqualTo("OPEN");
            recording.write('b');
        }
        gateway.client.placeHold(bucket + "/live", "");

        assertOutcome("AccessDenied", "PUT", "/live", "x");
        assertOutcome("AccessDenied", "POST", "?delete", "<Delete><Object><Key>live</Key></Object></Delete>");
        assertOutcome("BucketNotEmpty", "DELETE", "", "");
        assertThat(List.of(readText("/live"), readText("/copy"))).containsExactly("ab", "a");
    }

    @Test
    void limitsKeysToTheirTokens() throws Exception {
        assertOutcome("ok", "PUT", "/own/existing", "1");
        String foreignUpload =
                "/own/b?uploadId=" + sendRequest("POST", "/own/b?uploads", "").getElement("UploadId");
        keys = gateway.client.getS3Credentials();
        assertOutcome("AccessDenied", "PUT", "/own/a", "x");
        keys = keys.toBuilder().setAccessKeyId("root~write").build();
        assertOutcome("SignatureDoesNotMatch", "PUT", "/own/a", "x");

        Token token = gateway.client.createToken("camera", Set.of(Permission.RECORD), List.of(bucket + "/own"));
        keys = new ObjectClient(gateway.client.withToken(token)).getWriteCredentials();
        assertOutcome("ok", "PUT", "", "");
        assertOutcome("AccessDenied", "PUT", "/other", "x");
        assertOutcome("AccessDenied", "PUT", "/own/existing", "x");
        assertOutcome("AccessDenied", "DELETE", "/own/existing", "");
        assertOutcome("AccessDenied", "GET", "/own/existing", "");
        assertOutcome("AccessDenied", "PUT", "/own/copy", "", "x-amz-copy-source", bucket + "/own/existing");
        assertOutcome("AccessDenied", "PUT", foreignUpload + "&partNumber=1", "x");
        assertOutcome("AccessDenied", "DELETE", foreignUpload, "");
        String upload =
                "/own/a?uploadId=" + sendRequest("POST", "/own/a?uploads", "").getElement("UploadId");
        assertOutcome(
                "ok",
                "POST",
                upload,
                formatParts(1, sendRequest("PUT", upload + "&partNumber=1", "2").getHeader("ETag")));
        assertThat(List.of(readText("/own/existing"), readText("/own/a"))).containsExactly("1", "2");

        gateway.client.revokeToken("camera");
        assertOutcome("InvalidAccessKeyId", "PUT", "/own/c", "x");
    }

    @Test
    void refusesInvalidRequests() throws Exception {
        assertOutcome("ok", "PUT", "/d/a", "1");
        assertOutcome("InvalidArgument", "PUT", "/d//a", "x");
        assertOutcome("ok", "DELETE", "/d//a", "");
        assertOutcome("KeyConflict", "PUT", "/d", "x");
        assertOutcome("KeyConflict", "PUT", "/d/a/b", "x");
        assertOutcome("NoSuchBucket", "PUT", "-missing/a", "x");
        assertOutcome("NotImplemented", "PUT", "/d/a?acl", "x");
        assertOutcome("NotImplemented", "PUT", "/d/a", "x", "x-amz-server-side-encryption", "AES256");
        assertOutcome("MetadataTooLarge", "PUT", "/d/a", "x", "x-amz-meta-a", "v".repeat(2048));
        assertOutcome(
                "MalformedXML",
                "POST",
                "?delete",
                "<!DOCTYPE Delete [<!ENTITY k 'd/a'>]><Delete><Object><Key>&k;</Key></Object></Delete>");
        assertOutcome("MalformedXML", "POST", "?delete", "<a>".repeat(10_000));
        assertOutcome("MaxMessageLengthExceeded", "POST", "?delete", " ".repeat((4 << 20) + 1));
        HttpRequest.Builder unsignedCopy =
                signRequest("PUT", "/b").builder().header("x-amz-copy-source", bucket + "/d/a");
        assertThat(sendRequest(unsignedCopy, "PUT", "").getOutcome()).isEqualTo("AccessDenied");
        assertThat(readText("/d/a")).isEqualTo("1");
    }

    @Test
    void keepsOnlyExplicitEmptyDirectories() throws Exception {
        gateway.client.createDirectory(bucket + "/native", false);
        assertOutcome("ok", "PUT", "/marker/", "");
        for (String key : List.of("/native/d/a", "/marker/d/a", "/implicit/d/a")) {
            assertOutcome("ok", "PUT", key, "x");
            assertOutcome("ok", "DELETE", key, "");
        }

        assertThat(gateway.client.listDirectory(bucket))
                .extracting(FileStatus::getName)
                .containsExactly("marker", "native");
        assertThat(gateway.client.listDirectory(bucket + "/native")).isEmpty();
        assertOutcome("ok", "DELETE", "", "");
        assertOutcome("NoSuchBucket", "DELETE", "", "");
    }
}
