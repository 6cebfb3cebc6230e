package io.leasefs.gateway;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.ExpectedFailure;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second job uploads to the directory of the first. */
class RefusedSegmentTest extends EmbeddedGatewayTestCase {
    private static int jobCount;

    private final String directory = "/job-" + ++jobCount;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.m3u8 | 0.ts           | 0.ts                                   | 409
            a.m3u8 | 0.ts           | 10.ts                                  | 201
            a.m3u8 | 0.ts           | # 0.ts                                 | 201
            a.m3u8 | 0.ts           | ./0.ts?key=1                           | 409
            a.m3u8 | 0.ts           | https://cdn.invalid/job/0.ts           | 409
            a.m3u8 | video/0.ts     | video/0.ts                             | 409
            a.m3u8 | video/0.ts     | 0.ts                                   | 201
            a.m3u8 | init.mp4       | #EXT-X-MAP:URI="init.mp4"              | 409
            a.mpd  | init-0.m4s     | initialization="init-$RepresentationID$.m4s"  | 409
            a.mpd  | c0-00007.m4s   | media="c$RepresentationID$-$Number%05d$.m4s" | 409
            a.mpd  | photo.jpg      | media="c$RepresentationID$-$Number%05d$.m4s" | 201
            a.mpd  | all.mp4        | <BaseURL>all.mp4</BaseURL>             | 409
            """)
    void otherGatewayRefusesOnlyManifestThatNamesRefusedSegment(
            String manifestName, String segmentName, String line, int expectedStatus) throws Exception {
        runFirstJob(manifestName, segmentName);
        assertThat(getStatusCode(createUpload(segmentName, "new"))).isEqualTo(409);

        String manifest = "#EXTM3U\n" + line + "\r\n#EXT-X-ENDLIST\n";
        var request = gateway.createRequest(gateway.secondAddress, "/files" + directory + "/" + manifestName)
                .PUT(BodyPublishers.ofString(manifest));

        assertThat(getStatusCode(request)).isEqualTo(expectedStatus);
        assertThat(readText(manifestName)).isEqualTo(expectedStatus == 201 ? manifest : "old");
    }

    @Test
    void overwriteReplacesSegmentAndPermitsManifest() throws Exception {
        runFirstJob("a.m3u8", "0.ts");
        assertThat(getStatusCode(createUpload("0.ts", "new").header("Overwrite", "F")))
                .isEqualTo(409);
        assertThat(getStatusCode(createUpload("a.m3u8", "0.ts").header("Overwrite", "T")))
                .isEqualTo(409);

        assertThat(getStatusCode(createUpload("0.ts", "new").header("Overwrite", "T")))
                .isEqualTo(201);

        assertThat(getStatusCode(createUpload("a.m3u8", "0.ts"))).isEqualTo(201);
        assertThat(readText("0.ts")).isEqualTo("new");
        assertThat(gateway.client.listTrashPage(directory, null).getEntriesList())
                .hasSize(1);
    }

    @Test
    void overwriteNeedsWritePermissionAndTruePrecondition() throws Exception {
        runFirstJob("a.m3u8", "0.ts");
        String recordToken = gateway.client
                .createToken("recorder", Set.of(Permission.RECORD), List.of(directory))
                .revealText();
        HttpRequest.Builder upload = createUpload("0.ts", "new").header("Overwrite", "T");

        assertThat(getStatusCode(upload.copy().setHeader("Authorization", "Bearer " + recordToken)))
                .isEqualTo(403);
        assertThat(getStatusCode(upload.copy().header("If-Match", "\"other\""))).isEqualTo(412);
        assertThat(getStatusCode(upload.copy().header("If-None-Match", "*"))).isEqualTo(412);
        assertThat(getStatusCode(upload.copy().setHeader("Overwrite", "yes"))).isEqualTo(400);
        assertThat(readText("0.ts")).isEqualTo("old");

        String entityTag = GatewayClient.getHeader(gateway.getPath(directory + "/0.ts"), "ETag");
        assertThat(getStatusCode(upload.header("If-Match", entityTag))).isEqualTo(201);
    }

    @Test
    void refusesManifestAfterOverwriteWithoutPermission() throws Exception {
        runFirstJob("a.m3u8", "0.ts");
        String authorization = "Bearer "
                + gateway.client
                        .createToken("second-job", Set.of(Permission.RECORD), List.of(directory))
                        .revealText();
        HttpRequest.Builder segment =
                createUpload("0.ts", "new").header("Overwrite", "T").setHeader("Authorization", authorization);
        checkState(getStatusCode(segment) == 403, "the segment was not refused");

        assertThat(getStatusCode(createUpload("a.m3u8", "0.ts").setHeader("Authorization", authorization)))
                .isEqualTo(409);
    }

    @Test
    void acceptsManifestOfFirstJobAfterRefusalOfSecondJob() throws Exception {
        runFirstJob("a.m3u8", "0.ts");
        String secondToken = gateway.client
                .createToken("mistaken-job", Set.of(Permission.RECORD), List.of(directory))
                .revealText();
        checkState(
                getStatusCode(createUpload("0.ts", "new").setHeader("Authorization", "Bearer " + secondToken)) == 409,
                "the segment was not refused");

        assertThat(getStatusCode(createUpload("a.m3u8", "0.ts"))).isEqualTo(201);
    }

    @Test
    void storesNewSegmentDespiteOverwriteWithoutPermission() throws Exception {
        String token = gateway.client
                .createToken("new-job", Set.of(Permission.RECORD), List.of(directory))
                .revealText();

        assertThat(getStatusCode(createUpload("0.ts", "new")
                        .header("Overwrite", "T")
                        .setHeader("Authorization", "Bearer " + token)))
                .isEqualTo(201);
        assertThat(readText("0.ts")).isEqualTo("new");
    }

    @Test
    void refusesManifestAfterOverwriteOfHeldSegment() throws Exception {
        runFirstJob("a.m3u8", "0.ts");
        gateway.client.placeHold(directory + "/0.ts", "evidence");
        assertThat(getStatusCode(createUpload("0.ts", "new").header("Overwrite", "T")))
                .isNotEqualTo(201);

        assertThat(getStatusCode(createUpload("a.m3u8", "0.ts"))).isEqualTo(409);
    }

    @Test
    void distinguishesJobsOfOneTokenByUserName() throws Exception {
        String token = gateway.client
                .createToken("shared", Set.of(Permission.RECORD), List.of(directory))
                .revealText();
        assertThat(uploadAsUser("first", token, "0.ts")).isEqualTo(201);
        assertThat(uploadAsUser("second", token, "0.ts")).isEqualTo(409);
        assertThat(uploadAsUser("third", token, "0.ts")).isEqualTo(409);

        assertThat(uploadAsUser("second", token, "a.m3u8")).isEqualTo(409);
        assertThat(uploadAsUser("third", token, "a.m3u8")).isEqualTo(409);
        assertThat(uploadAsUser("first", token, "a.m3u8")).isEqualTo(201);
    }

    @Test
    @ExpectedFailure("a repeated segment is indistinguishable from that of a second job with the same credentials")
    void acceptsManifestAfterJobRepeatsItsSegment() throws Exception {
        runFirstJob("a.m3u8", "0.ts");
        checkState(getStatusCode(createUpload("0.ts", "old")) == 409, "the segment was not refused");

        assertThat(getStatusCode(createUpload("a.m3u8", "0.ts"))).isEqualTo(201);
    }

    private int uploadAsUser(String userName, String token, String name) throws Exception {
        String credentials = Base64.getEncoder().encodeToString((userName + ":" + token).getBytes(UTF_8));
        return getStatusCode(createUpload(name, "0.ts").setHeader("Authorization", "Basic " + credentials));
    }

    private void runFirstJob(String manifestName, String segmentName) throws Exception {
        assertThat(getStatusCode(createUpload(segmentName, "old"))).isEqualTo(201);
        assertThat(getStatusCode(createUpload(manifestName, "old"))).isEqualTo(201);
    }

    private HttpRequest.Builder createUpload(String name, String content) {
        return gateway.createRequest(directory + "/" + name).PUT(BodyPublishers.ofString(content));
    }

    private String readText(String name) throws Exception {
        return new String(gateway.readFile(directory + "/" + name), UTF_8);
    }

    private static int getStatusCode(HttpRequest.Builder request) throws Exception {
        return gateway.sendRequest(request).statusCode();
    }
}
