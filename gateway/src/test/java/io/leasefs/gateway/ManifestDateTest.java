package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Conditions;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.DateGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions of a manifest, and other files at one path, can share a modification time. The date of one must validate no other. */
class ManifestDateTest extends EmbeddedGatewayTestCase {
    private static final String S3_API = "S3";
    private static final long OLD_TIME_MILLIS =
            Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

    private static int pathCount;

    private final long futureTimeMillis = System.currentTimeMillis() + 3_600_000;
    private String path = "/bucket/%d.m3u8".formatted(++pathCount);

    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void dateFromS3DoesNotValidateNextVersion(String readForm) throws Exception {
        String date = replaceManifestWithinSecond();

        assertThat(getStatusCode(createRead(readForm).header("If-Modified-Since", date)))
                .isEqualTo(200);
        assertThat(getStatusCode(createRangeRead(readForm).header("If-Range", date)))
                .isEqualTo(200);
        assertThat(getStatusCode(createRangeRead(readForm).header("If-Unmodified-Since", date)))
                .isEqualTo(412);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT", "DELETE"})
    void dateFromS3DoesNotPermitEditOfNextVersion(String method) throws Exception {
        String date = replaceManifestWithinSecond();

        var request = gateway.createRequest(path).method(method, BodyPublishers.noBody());

        assertThat(getStatusCode(request.header("If-Unmodified-Since", date))).isEqualTo(412);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "?follow", "?indexed"})
    void recentManifestHasNoDate(String readForm) throws Exception {
        putManifest("version 1", System.currentTimeMillis() - 5000);

        var request =
                createRead(readForm).header("If-Modified-Since", DateGenerator.formatDate(System.currentTimeMillis()));
        var response = gateway.sendRequest(request);

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().firstValue("Last-Modified")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void dateOfRenamedFileValidatesIt(String readForm) throws Exception {
        replaceFileByRename(OLD_TIME_MILLIS);
        waitForFinalDate();
        String date = getHeader(gateway.sendRequest(createRead(readForm)), "Last-Modified");

        assertThat(getStatusCode(createRead(readForm).header("If-Modified-Since", date)))
                .isEqualTo(304);
        assertThat(getStatusCode(createRangeRead(readForm).header("If-Range", date)))
                .isEqualTo(200);
        assertThat(getStatusCode(createRangeRead(readForm).header("If-Unmodified-Since", date)))
                .isEqualTo(206);
        assertThat(getStatusCode(gateway.createRequest(path).DELETE().header("If-Unmodified-Since", date)))
                .isEqualTo(204);
    }

    @Test
    void s3SendsModificationTimeAtEveryAge() throws Exception {
        for (long timeMillis : new long[] {System.currentTimeMillis(), OLD_TIME_MILLIS + 999}) {
            putManifest("version 1", timeMillis);

            var response = gateway.sendRequest(createRead(S3_API));
            assertThat(response.headers().allValues("Last-Modified")).hasSize(1);
            assertThat(getHeader(response, "x-amz-meta-mtime")).isEqualTo(Long.toString(timeMillis / 1000));
        }
    }

    @Test
    void dateOfUnmovedFileIsItsModificationTime() throws Exception {
        path += ".bin";
        gateway.putFile(path, "version 1".getBytes(UTF_8));

        assertThat(waitForFinalDate())
                .isEqualTo(
                        DateGenerator.formatDate(gateway.client.getStatus(path).modificationTimeMillis()))
                .isEqualTo(getHeader(gateway.sendRequest(createRead(S3_API)), "Last-Modified"));
    }

    /** Repeats the sequence, because the two files of one attempt can be written in different seconds. */
    @Test
    void dateFromS3DoesNotValidateRecreatedFile() throws Exception {
        var datesByPath = new HashMap<String, String>();
        for (int attempt = 0; attempt < 20; attempt++) {
            path = "/bucket/recreated-%d-%d.bin".formatted(pathCount, attempt);
            gateway.putFile(path, "version 1".getBytes(UTF_8));
            String date = getHeader(gateway.sendRequest(createRead(S3_API)), "Last-Modified");
            gateway.client.deletePath(path, false);
            gateway.putFile(path, "VERSION 2".getBytes(UTF_8));

            assertModifiedSince(date);
            datesByPath.put(path, date);
        }
        waitForFinalDate();
        for (var entry : datesByPath.entrySet()) {
            path = entry.getKey();
            assertModifiedSince(entry.getValue());
        }
    }

    @Test
    void dateFromS3OfLiveFileDoesNotValidateItsLaterContent() throws Exception {
        path += ".bin";
        gateway.putFile(path, "version 1".getBytes(UTF_8));
        String date;
        try (OutputStream output = gateway.client.appendFile(path)) {
            date = getHeader(gateway.sendRequest(createRead(S3_API)), "Last-Modified");
            output.write(1);
        }
        waitForFinalDate();

        assertModifiedSince(date);
    }

    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void dateDoesNotResumeRenamedFile(String readForm) throws Exception {
        String date = replaceFileByRename(OLD_TIME_MILLIS);

        assertThat(getStatusCode(createRangeRead(readForm).header("If-Range", date)))
                .isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void olderRenamedFileCountsAsModified(String readForm) throws Exception {
        String date = replaceFileByRename(OLD_TIME_MILLIS - 5000);

        assertThat(getStatusCode(createRead(readForm).header("If-Modified-Since", date)))
                .isEqualTo(200);
    }

    @Test
    void renamedFileOfSameSecondCountsAsModified() throws Exception {
        path += ".bin";
        for (String name : List.of(path, path + ".new")) {
            gateway.putFile(name, name.getBytes(UTF_8));
            gateway.client.setModificationTime(name, OLD_TIME_MILLIS);
        }
        String date = waitForFinalDate();
        gateway.client.renamePath(path + ".new", path, true);

        assertModifiedSince(date);
        waitForFinalDate();
        assertModifiedSince(date);
        assertModifiedSince(DateGenerator.formatDate(OLD_TIME_MILLIS));
    }

    @Test
    void dateDoesNotPermitDeletionOfRenamedFile() throws Exception {
        String date = replaceFileByRename(OLD_TIME_MILLIS - 5000);

        assertThat(getStatusCode(gateway.createRequest(path).DELETE().header("If-Unmodified-Since", date)))
                .isEqualTo(412);
    }

    /** The gateway's clock is stopped, because it counts the age of the leader's answer as clock lag. */
    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void dateAfterLastChangePermitsRange(String readForm) throws Exception {
        try (var _ = gateway.overrideSettings("", new ManualClock().clocks)) {
            replaceFileByRename(OLD_TIME_MILLIS - 5000);
            Instant date = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
            // A sibling changes the time of the directory, but not the content of the path.
            gateway.putFile(path + ".sibling", new byte[1]);

            assertThat(getStatusCode(
                            createRangeRead(readForm).header("If-Unmodified-Since", DateGenerator.formatDate(date))))
                    .isEqualTo(206);
        }
    }

    /** RFC 9110, section 13.1.3, names servers that honor only exact timestamps. */
    @Test
    void dateAfterLastChangeGetsWholeFile() throws Exception {
        replaceFileByRename(OLD_TIME_MILLIS - 5000);
        String date = DateGenerator.formatDate(System.currentTimeMillis() + 1000);

        var response = gateway.sendRequest(createRead("").header("If-Modified-Since", date));

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.body()).asString(UTF_8).isEqualTo("VERSION 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void dateAheadOfLeaderDoesNotValidateReplacement(String readForm) throws Exception {
        String date = replaceFileWithFutureTime();

        assertThat(getStatusCode(createRead(readForm).header("If-Modified-Since", date)))
                .isEqualTo(200);
    }

    @Test
    void dateAheadOfLeaderDoesNotPermitDeletionOfReplacement() throws Exception {
        String date = replaceFileWithFutureTime();

        assertThat(getStatusCode(gateway.createRequest(path).DELETE().header("If-Unmodified-Since", date)))
                .isEqualTo(412);
    }

    @Test
    void futureTimeFromListingDoesNotValidateReplacement() throws Exception {
        replaceFileWithFutureTime();
        waitForFinalDate();

        assertThat(getStatusCode(
                        createRead("").header("If-Modified-Since", DateGenerator.formatDate(futureTimeMillis))))
                .isEqualTo(200);
    }

    /** By RFC 9110, section 13.1.4, the condition is true for every date after the last modification. */
    @Test
    void futureTimeFromListingPermitsDeletionOfReplacement() throws Exception {
        replaceFileWithFutureTime();

        assertThat(getStatusCode(gateway.createRequest(path)
                        .DELETE()
                        .header("If-Unmodified-Since", DateGenerator.formatDate(futureTimeMillis))))
                .isEqualTo(204);
    }

    @ParameterizedTest
    @ValueSource(strings = {S3_API, "", "?follow", "?indexed"})
    void dateDoesNotPermitRangeOfOlderRenamedFile(String readForm) throws Exception {
        String date = replaceFileByRename(OLD_TIME_MILLIS - 5000);

        assertThat(getStatusCode(createRangeRead(readForm).header("If-Unmodified-Since", date)))
                .isEqualTo(412);
    }

    /** The rename is in the second of the date or later. The gateway's clock is stopped, so that date never becomes final. */
    @Test
    void renameOfDirectoryCountsAsModification() throws Exception {
        try (var _ = gateway.overrideSettings("", new ManualClock().clocks)) {
            String directory = "/bucket/%d.d".formatted(++pathCount);
            gateway.putFile(directory + ".new/file", "VERSION 2".getBytes(UTF_8));
            Instant date = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
            Conditions.waitUntil("the date to pass", () -> Instant.now().isAfter(date));
            gateway.client.renamePath(directory + ".new", directory, false);
            path = directory + "/file";

            String dateText = DateGenerator.formatDate(date);
            assertThat(getStatusCode(createRead("").header("If-Modified-Since", dateText)))
                    .isEqualTo(200);
            assertThat(getStatusCode(createRead("").header("If-Unmodified-Since", dateText)))
                    .isEqualTo(412);
        }
    }

    private void assertModifiedSince(String date) throws Exception {
        assertThat(getStatusCode(createRead(S3_API).header("If-Modified-Since", date)))
                .isEqualTo(200);
        assertThat(getStatusCode(createRangeRead(S3_API).header("If-Unmodified-Since", date)))
                .isEqualTo(412);
    }

    private String waitForFinalDate() throws Exception {
        Conditions.waitUntil(
                "the file has a date",
                () -> gateway.getPath(path)
                        .headers()
                        .firstValue("Last-Modified")
                        .isPresent());
        return getHeader(gateway.getPath(path), "Last-Modified");
    }

    /** Returns the modification time of the replaced file, which is {@link #OLD_TIME_MILLIS}. */
    private String replaceFileByRename(long replacementTimeMillis) throws Exception {
        path += ".bin";
        String sourcePath = path + ".new";
        gateway.putFile(path, "version 1".getBytes(UTF_8));
        gateway.client.setModificationTime(path, OLD_TIME_MILLIS);
        gateway.putFile(sourcePath, "VERSION 2".getBytes(UTF_8));
        gateway.client.setModificationTime(sourcePath, replacementTimeMillis);
        gateway.client.renamePath(sourcePath, path, true);
        return DateGenerator.formatDate(OLD_TIME_MILLIS);
    }

    /** Returns the date that S3 sent for the replaced file, whose modification time is one hour ahead of the leader's clock. */
    private String replaceFileWithFutureTime() throws Exception {
        path += ".bin";
        gateway.putFile(path, "version 1".getBytes(UTF_8));
        gateway.client.setModificationTime(path, futureTimeMillis);
        String date = getHeader(gateway.sendRequest(createRead(S3_API)), "Last-Modified");
        gateway.client.deletePath(path, false);
        gateway.putFile(path, "VERSION 2".getBytes(UTF_8));
        gateway.client.setModificationTime(path, OLD_TIME_MILLIS);
        return date;
    }

    /** Returns the date that S3 sent for the first version. */
    private String replaceManifestWithinSecond() throws Exception {
        putManifest("version 1", OLD_TIME_MILLIS);
        String date = getHeader(gateway.sendRequest(createRead(S3_API)), "Last-Modified");
        putManifest("VERSION 2", OLD_TIME_MILLIS);
        return date;
    }

    private void putManifest(String content, long modificationTimeMillis) throws Exception {
        assertThat(gateway.putFile(path, content.getBytes(UTF_8)).statusCode()).isEqualTo(201);
        gateway.client.setModificationTime(path, modificationTimeMillis);
    }

    private HttpRequest.Builder createRangeRead(String readForm) throws IOException {
        return createRead(readForm).header("Range", "bytes=4-");
    }

    /** {@code readForm} is {@link #S3_API}, or the query of a request for {@code /files}. */
    private HttpRequest.Builder createRead(String readForm) throws IOException {
        if (!readForm.equals(S3_API)) {
            return gateway.createRequest(path + readForm);
        }
        return S3Requests.createSignedRead(gateway, path, Map.of());
    }

    private static int getStatusCode(HttpRequest.Builder request) throws Exception {
        return gateway.sendRequest(request).statusCode();
    }
}
