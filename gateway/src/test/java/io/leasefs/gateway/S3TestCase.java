package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import io.leasefs.client.ObjectClient;
import io.leasefs.protocol.wire.S3Credentials;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/** Sends signed S3 requests to a bucket that has the test's name. */
abstract class S3TestCase extends EmbeddedGatewayTestCase {
    record Reply(int status, String text, java.net.http.HttpHeaders headers) {
        String getElement(String name) {
            return Pattern.compile("<" + name + ">(.*?)</")
                    .matcher(text)
                    .results()
                    .map(match -> match.group(1))
                    .findFirst()
                    .orElse("");
        }

        String getHeader(String name) {
            return headers.firstValue(name).orElse("");
        }

        /** Returns the error code, or "ok". */
        String getOutcome() {
            return status < 300 && !text.contains("<Error>") ? "ok" : getElement("Code");
        }
    }

    S3Credentials keys;
    String address;
    String bucket;

    @BeforeEach
    void createBucket(TestInfo test) throws Exception {
        keys = new ObjectClient(gateway.client).getWriteCredentials();
        address = gateway.address;
        bucket = "/" + Ascii.toLowerCase(test.getTestMethod().orElseThrow().getName());
        assertOutcome("ok", "PUT", "", "");
    }

    static String formatParts(Object... numbersAndTags) {
        return ("<CompleteMultipartUpload>"
                        + "<Part><PartNumber>%s</PartNumber><ETag>%s</ETag></Part>".repeat(numbersAndTags.length / 2)
                        + "</CompleteMultipartUpload>")
                .formatted(numbersAndTags);
    }

    String readText(String key) throws IOException {
        return new String(gateway.readFile(bucket + key), UTF_8);
    }

    void assertOutcome(String expectedOutcome, String method, String target, String body, String... headers)
            throws Exception {
        Reply reply = sendRequest(method, target, body, headers);
        assertThat(reply.getOutcome())
                .as("%s %s: %s", method, target, reply.text())
                .isEqualTo(expectedOutcome);
    }

    S3Requests.SignedRequest signRequest(String method, String target, String... headers) {
        var headersByName = new HashMap<String, String>();
        for (int index = 0; index < headers.length; index += 2) {
            headersByName.put(headers[index], headers[index + 1]);
        }
        return S3Requests.signRequest(gateway.getScheme() + address, keys, method, bucket + target, headersByName);
    }

    Reply sendRequest(String method, String target, String body, String... headers) throws Exception {
        return sendRequest(signRequest(method, target, headers).builder(), method, body);
    }

    static Reply sendRequest(HttpRequest.Builder request, String method, String body) throws Exception {
        HttpResponse<byte[]> response =
                gateway.sendRequest(request.method(method, HttpRequest.BodyPublishers.ofString(body)));
        return new Reply(response.statusCode(), new String(response.body(), UTF_8), response.headers());
    }
}
