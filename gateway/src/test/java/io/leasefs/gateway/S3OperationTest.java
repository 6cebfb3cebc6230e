package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.http.FileVersion;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.S3Credentials;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The S3 API on an embedded cluster. {@code S3Test} uses real clients. */
class S3OperationTest extends EmbeddedGatewayTestCase {
    private static final Pattern KEY = Pattern.compile("<Key>(.*?)</Key>");

    /** Each side of the surrogates, two pairs with different high surrogates, and characters on each side of the slash. */
    private static final List<String> CHARACTERS =
            List.of("-", "a", "\ud7fb", "\ue000", "\uff21", "\ud800\udc00", "\ud83d\udcf7");

    @Test
    void listsKeysInUtf8OrderAfterAnyKey() throws Exception {
        var random = new Random(1);
        var keys = new TreeSet<String>(Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned));
        while (keys.size() < 150) {
            String key = createName(random) + (random.nextInt(4) == 0 ? "/" + createName(random) : "");
            if (keys.stream().noneMatch(other -> (other + "/").startsWith(key + "/") || key.startsWith(other + "/"))) {
                keys.add(key);
                gateway.putFile("/ordered/" + S3Names.encodePath(key), new byte[0]);
            }
        }
        var startKeys = new ArrayList<>(keys);
        for (int index = 0; index < 50; index++) {
            startKeys.add(createName(random));
        }

        assertThat(listKeys("/ordered", "list-type=2")).containsExactlyElementsOf(keys);
        for (String startKey : startKeys) {
            assertThat(listKeys("/ordered", "list-type=2&max-keys=3&start-after=" + S3Names.encodeComponent(startKey)))
                    .as("after %s", startKey)
                    .isEqualTo(keys.tailSet(startKey, false).stream().limit(3).toList());
        }
        for (String prefix : CHARACTERS) {
            assertThat(listKeys("/ordered", "prefix=" + S3Names.encodeComponent(prefix)))
                    .isEqualTo(
                            keys.stream().filter(key -> key.startsWith(prefix)).toList());
        }
    }

    @Test
    void directoryWithoutFilesHasItsOwnKey() throws Exception {
        gateway.client.createDirectory("/markers/parent/empty", true);

        assertThat(listKeys("/markers", "delimiter=%2F&prefix=parent%2Fempty%2F"))
                .containsExactly("parent/empty/");
        assertThat(listKeys("/markers", "prefix=parent%2F")).containsExactly("parent/");
        assertThat(listKeys("/markers", "prefix=parent%2Fmissing%2F")).isEmpty();
        assertThat(listKeys("/markers", "marker=parent%2F&prefix=parent%2F")).isEmpty();
        assertThat(gateway.sendRequest(createRead("/markers/parent/empty/", "")).statusCode())
                .isEqualTo(200);
        assertThat(readText(createRead("/markers/parent/missing/", ""))).contains("NoSuchKey");
    }

    @Test
    void answersBucketLocationForTokenOfSubdirectory() throws Exception {
        gateway.client.createDirectory("/located/17", true);
        S3Credentials keys = gateway.client
                .withToken(gateway.client.createToken("viewer", Set.of(Permission.READ), List.of("/located/17")))
                .getS3Credentials();

        assertThat(readText(S3Requests.createSignedRequest(gateway, keys, "/located", "location=")))
                .contains("<LocationConstraint");
        assertThat(readText(S3Requests.createSignedRequest(gateway, keys, "/other", "location=")))
                .contains("AccessDenied");
        assertThat(readText(createRead("/missing", "location="))).contains("NoSuchBucket");
    }

    @Test
    void namesMissingBucketAndUnknownAccessKey() throws Exception {
        S3Credentials keys = gateway.client.getS3Credentials().toBuilder()
                .setAccessKeyId("unknown")
                .build();

        assertThat(readText(createRead("/missing/a.ts", ""))).contains("NoSuchBucket");
        assertThat(readText(S3Requests.createSignedRequest(gateway, keys, "/", "")))
                .contains("InvalidAccessKeyId");
    }

    @Test
    void downloadFinishesOnItsPrefixThroughFlushesRecoveryAndAppends() throws Exception {
        String path = "/growing/live.bin";
        gateway.client.createDirectory("/growing", true);
        LeaseFsOutputStream output = gateway.client.createFile(path);
        flushText(output, "AAAA");
        String entityTag = getHeader(gateway.sendRequest(createRead(path, "")), "ETag");
        assertThat(readText(createRead("/growing", ""))).contains(entityTag);

        flushText(output, "BBBB");
        assertPrefixIsServed(path, entityTag);
        gateway.client.recoverLease(path);
        output.abort();
        assertPrefixIsServed(path, entityTag);
        for (int appendCount = 0; appendCount < 2; appendCount++) {
            try (LeaseFsOutputStream appender = gateway.client.appendFile(path)) {
                flushText(appender, "CCCC");
                assertPrefixIsServed(path, entityTag);
            }
        }

        assertThat(readText(createRead(path, "").header("If-Match", entityTag))).contains("PreconditionFailed");
        assertThat(readText(createRead(path, "").header("If-Match", entityTag).header("Range", "bytes=4-")))
                .contains("PreconditionFailed");
        gateway.client.deletePath(path, false);
        gateway.putFile(path, "AAAABBBB".getBytes(UTF_8));
        assertThat(readText(createRead(path, "").header("If-Match", entityTag).header("Range", "bytes=2-")))
                .contains("PreconditionFailed");
    }

    /** A restore discards an append, and another append has the same length but an earlier or later epoch. */
    @Test
    void tagOfLeaseFromLostLogValidatesNothing() throws Exception {
        String path = "/restored/a.bin";
        gateway.putFile(path, "AAAACCCC".getBytes(UTF_8));
        FileVersion current =
                Objects.requireNonNull(FileVersion.parseEntityTag(getHeader(gateway.getPath(path), "ETag")));

        for (long step : new long[] {-1000, 1000}) {
            var lost = new FileVersion(current.fileId(), current.writerEpoch() + step, current.length());
            assertThat(readText(createRead(path, "")
                            .header("If-Match", lost.formatEntityTag(""))
                            .header("Range", "bytes=4-")))
                    .contains("PreconditionFailed");
            assertThat(readText(gateway.createRequest(path + "?follow")
                            .header("If-Range", lost.formatEntityTag("-live"))
                            .header("Range", "bytes=4-")))
                    .isEqualTo("AAAACCCC");
        }
    }

    private static void assertPrefixIsServed(String path, String entityTag) throws Exception {
        HttpResponse<byte[]> response = gateway.sendRequest(
                createRead(path, "").header("If-Match", entityTag).header("Range", "bytes=2-"));

        assertThat(response.body()).asString(UTF_8).isEqualTo("AA");
        assertThat(getHeader(response, "Content-Range")).isEqualTo("bytes 2-3/4");
        assertThat(getHeader(response, "ETag")).isEqualTo(entityTag);
    }

    private static void flushText(LeaseFsOutputStream output, String text) throws Exception {
        output.write(text.getBytes(UTF_8));
        output.flush();
    }

    private static String createName(Random random) {
        var name = new StringBuilder();
        for (int length = 1 + random.nextInt(3); length > 0; length--) {
            name.append(CHARACTERS.get(random.nextInt(CHARACTERS.size())));
        }
        return name.toString();
    }

    private static List<String> listKeys(String bucketPath, String query) throws Exception {
        String listing = readText(createRead(bucketPath, query));
        assertThat(listing).contains("<ListBucketResult");
        return KEY.matcher(listing).results().map(match -> match.group(1)).toList();
    }

    private static HttpRequest.Builder createRead(String path, String query) throws Exception {
        return S3Requests.createSignedRequest(gateway, gateway.client.getS3Credentials(), path, query);
    }

    private static String readText(HttpRequest.Builder request) throws Exception {
        return new String(gateway.sendRequest(request).body(), UTF_8);
    }
}
