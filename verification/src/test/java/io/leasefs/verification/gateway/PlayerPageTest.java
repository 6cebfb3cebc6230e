package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.gateway.playback.TestFeed;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.http.UrlPaths;
import io.leasefs.verification.monitoring.Browser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The page of a feed, in Chromium. {@link TestFeed#START} is 17:30 in the browser's time zone. */
@Timeout(300)
class PlayerPageTest {
    private static final String VIDEO = "document.querySelector('video')";

    private static GatewayFixture gateway;
    private static Browser browser;

    @TempDir
    Path directory;

    private TestFeed feed;

    @BeforeAll
    static void startClusterAndBrowser() throws Exception {
        gateway = new GatewayFixture(true);
        browser = new Browser();
        browser.setWindowWidth(1200);
        browser.setTimeZone("Asia/Kolkata");
    }

    @AfterAll
    static void stopClusterAndBrowser() throws Exception {
        browser.close();
        gateway.checkLogAndClose();
    }

    @BeforeEach
    void createFeed() throws Exception {
        feed = new TestFeed(gateway.client, directory);
        browser.openUrl("about:blank");
        var _ = browser.drainConsole();
    }

    @ParameterizedTest
    @EnumSource(names = {"TS", "MP4"})
    void seeksByClockAndPlaysAcrossGapAndResolutionChange(Format format) throws Exception {
        feed.recordFile(feed.encodeSource(format, 10, ""), 0);
        feed.recordFile(feed.encodeSource(format, 10, " -s 160x120"), 600);
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
        browser.waitForText("#clock", "^2026-03-01 17:40:");
        browser.waitForText("#gaps li", "^17:30:(09|10) to 17:40:00 \\(9.8 min\\)$");
        browser.saveScreenshot("player-page");

        browser.evaluateExpression(VIDEO + ".defaultPlaybackRate = 0");
        setValue("time", "17:30:07");
        browser.clickElement("#play");

        browser.waitForText("#clock", "17:30:07");
        waitUntil("the first file is shown", () -> browser.evaluateCondition(VIDEO + ".videoWidth == 320"));
        browser.evaluateExpression(VIDEO + ".playbackRate = 1");
        waitUntil("the second file is shown", () -> browser.evaluateCondition(VIDEO + ".videoWidth == 160"));
        browser.waitForText("#message", "^End of the footage.$");
        assertThat(browser.getTexts("#clock").getFirst()).matches("2026-03-01 17:40:(09|10)");
        assertThat(browser.drainConsole()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"TS", "MP4"})
    void playsAcrossStartAndEndOfAudio(Format format) throws Exception {
        feed.recordFile(feed.encodeSource(format, 3, " -an"), 0);
        feed.recordFile(feed.encodeSource(format, 3, ""), 3);
        feed.recordFile(feed.encodeSource(format, 3, " -an"), 20);

        browser.openUrl(gateway.getFileUrl(feed.path) + "?player#" + TestFeed.START);

        browser.waitForText("#message", "^End of the footage.$");
        assertThat(browser.getTexts("#clock").getFirst()).matches("2026-03-01 17:30:2[23]");
    }

    @Test
    void playsAcrossTakeoverInsideFragment() throws Exception {
        feed.recordFile(feed.encodeSource(Format.MP4, 4, ""), 0);
        feed.recordFile(feed.encodeSource(Format.MP4, 4, " -vf vflip"), 2.6);

        browser.openUrl(gateway.getFileUrl(feed.path) + "?player#" + TestFeed.START);

        browser.waitForText("#message", "^End of the footage.$");
        assertThat(browser.getTexts("#clock").getFirst()).matches("2026-03-01 17:30:0[56]");
        assertThat(browser.evaluateExpression(
                        "performance.getEntriesByType('resource').map(entry => entry.name).join()"))
                .contains("?fragment=");
    }

    @Test
    void playsNextFootageAfterTimeInGapAndSaysSo() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 5, ""), 7200);

        browser.openUrl(gateway.getFileUrl(feed.path) + "?player#" + TestFeed.START);

        browser.waitForText("#message", "^No footage at 2026-03-01 17:30:00. Playing from 2026-03-01 19:30:00.$");
        browser.waitForText("#clock", "19:30:0");
        browser.clickElement("#previous-day");
        browser.waitForText("#gap-summary", "^No footage on this day$");
        browser.clickElement("#day-timeline .track");
        browser.waitForText("#message", "^No footage in the 24 hours from 2026-02-28 1[12]:");
    }

    @Test
    void linkWithTimeRangePlaysAndDownloadsOnlyThatRange() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 10, ""), 0);
        feed.recordFile(feed.encodeSource(Format.TS, 10, ""), 20);
        byte[] response = gateway.getPath(
                        "%s?link=1h&from=%s&to=%s".formatted(feed.path, TestFeed.getTime(5), TestFeed.getTime(25)))
                .body();
        String link = new ObjectMapper()
                .readTree(new String(response, UTF_8))
                .get("link")
                .asText();
        browser.setDownloadDirectory(Files.createDirectory(directory.resolve("downloads")));
        browser.openUrl(gateway.getScheme() + gateway.address + link + "?player");
        browser.waitForText("#clock", "17:30:2[0-5]");
        browser.waitForText("#gap-summary", "^Gaps from 17:30:05 to 17:30:25: 1,");

        setValue("clip-from", "2026-03-01T17:30:00");
        setValue("clip-to", "2026-03-01T17:31:00");
        browser.clickElement("#download");

        browser.waitForText(
                "#clip-result", "17:30:05 to 2026-03-01 17:30:25. Gaps \\(1\\): 17:30:(09|10) to 17:30:20.");
        waitForDownload();
        var downloads = directory.resolve("downloads").toFile();
        assertThat(feed.decodeFrames(Files.readAllBytes(downloads.listFiles()[0].toPath())))
                .hasSize(250);
    }

    @ParameterizedTest
    @EnumSource(names = {"TS", "MP4"})
    void playsLiveAcrossRollOver(Format format) throws Exception {
        double startSeconds = Math.floor(TestFeed.getSeconds(Instant.now())) - 10;
        TestFeed.Upload first = feed.startUpload(feed.encodeSource(format, 10, ""));
        first.writeSeconds(0, 10, startSeconds);
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
        browser.waitForText("#message", "^Live$");
        waitUntil("the first file is shown", () -> browser.evaluateCondition(VIDEO + ".videoWidth == 320"));

        TestFeed.Upload second = feed.startUpload(feed.encodeSource(format, 10, " -s 160x120"));
        first.writer.closeAtEnd();
        second.writeSeconds(0, 10, startSeconds + 10);

        waitUntil("the second file is shown", () -> browser.evaluateCondition(VIDEO + ".videoWidth == 160"));
        second.writer.closeAtEnd();
    }

    @Test
    void browserGetsEachRangeOfGrowingFile() throws Exception {
        TestFeed.Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 4, ""));
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player#" + TestFeed.getTime(3600));
        String url = gateway.getScheme() + gateway.address + "/files" + UrlPaths.encodePath(upload.filePath);

        for (int second = 0; second < 4; second++) {
            upload.writeSeconds(second, second + 1, second);
            assertThat(browser.evaluateExpression(
                            "fetch('%s', {headers: {Range: 'bytes=%d-%d'}}).then(response => response.blob()).then(blob => '' + blob.size)"
                                    .formatted(url, second * 1000, second * 1000 + 999)))
                    .isEqualTo("1000");
        }
        upload.writer.closeAtEnd();
    }

    @Test
    void returnsToLiveEdgeAfterStall() throws Exception {
        double startSeconds = Math.floor(TestFeed.getSeconds(Instant.now())) - 20;
        TestFeed.Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 20, ""));
        upload.writeSeconds(0, 10, startSeconds);
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
        waitUntil("playback has started", () -> browser.evaluateCondition(VIDEO + ".videoWidth == 320"));
        browser.evaluateExpression(VIDEO + ".pause()");

        upload.writeSeconds(10, 20, startSeconds + 10);

        long minTimeMillis = TestFeed.getTime(startSeconds + 15).toEpochMilli();
        waitUntil(
                "the player has skipped ahead",
                () -> browser.evaluateCondition("player.playingDate >= " + minTimeMillis));
        upload.writer.closeAtEnd();
    }

    @Test
    void linkWithTimeRangeOpensItsPageAtItsStart() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 10, ""), 0);
        feed.recordFile(feed.encodeSource(Format.TS, 10, ""), 7200);
        byte[] response = gateway.getPath(
                        "%s?link=1h&from=%s&to=%s".formatted(feed.path, TestFeed.getTime(5), TestFeed.getTime(7205)))
                .body();

        browser.openUrl(gateway.getScheme()
                + gateway.address
                + new ObjectMapper().readTree(response).get("link").asText());

        assertThat(browser.evaluateExpression("location.search")).isEqualTo("?player");
        waitUntil("playback has started", () -> browser.evaluateCondition("location.hash != ''"));
        // Playback continues after the gap by itself, but only from the first footage does it announce that.
        browser.waitForText("#message", "^(End of the footage.|No footage at .*)$");
        assertThat(browser.evaluateExpression(
                        "performance.getEntriesByType('resource').map(entry => entry.name).join()"))
                .contains("playlist&decoder-reset&from=2026-03-01T12:00:05");

        browser.clickElement("#live");
        browser.waitForText("#message", "^Not live");
    }

    @Test
    void linkWithTimeRangeThatCoversThePresentOpensAtItsStart() throws Exception {
        double startSeconds = Math.floor(TestFeed.getSeconds(Instant.now())) - 600;
        feed.recordFile(feed.encodeSource(Format.TS, 3, ""), startSeconds);
        TestFeed.Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 10, ""));
        upload.writeSeconds(0, 10, startSeconds + 590);
        byte[] response = gateway.getPath("%s?link=1h&from=%s&to=%s"
                        .formatted(feed.path, TestFeed.getTime(startSeconds), TestFeed.getTime(startSeconds + 7200)))
                .body();

        browser.openUrl(gateway.getScheme()
                + gateway.address
                + new ObjectMapper().readTree(response).get("link").asText());

        waitUntil("playback has started", () -> browser.evaluateCondition("player !== null"));
        assertThat(Instant.parse(browser.evaluateExpression("location.hash.slice(1) || '" + Instant.EPOCH + "'")))
                .isEqualTo(TestFeed.getTime(startSeconds));
        upload.writer.closeAtEnd();
    }

    @Test
    void repeatsFirstRequestsAfterOutageOfTheNetwork() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 3, ""), 0);
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
        browser.waitForText("#message", "^End of the footage.$");
        try {
            browser.setOffline(true);
            browser.evaluateExpression("(stopPlayback(), location.hash = '')");
            browser.waitForText("#message", "^Error");
        } finally {
            browser.setOffline(false);
        }
        browser.waitForText("#message", "^End of the footage.$");

        try {
            browser.setOffline(true);
            browser.clickElement("#previous-day");
            browser.waitForText("#message", "^Error");
        } finally {
            browser.setOffline(false);
        }
        browser.waitForText("#gap-summary", "^No footage on this day$");
        assertThat(browser.getTexts("#message").getFirst()).isEmpty();
    }

    @Test
    void resumesAfterOutageOfTheNetwork() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 3, ""), 0);
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
        browser.waitForText("#message", "^End of the footage.$");
        try {
            browser.setOffline(true);
            browser.evaluateExpression(
                    "(stopPlayback(), loadPlaylist(%d, null))".formatted(TestFeed.START.toEpochMilli()));
            browser.waitForText("#message", "^Error");
        } finally {
            browser.setOffline(false);
        }

        browser.waitForText("#message", "^End of the footage.$");
    }

    @Test
    void saysThatStoppedFeedIsNotLiveAndStartsWithIt() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 2, ""), 0);
        TestFeed.Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 10, " -s 160x120"));
        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
        browser.waitForText("#message", "^End of the footage.$");

        browser.clickElement("#live");

        browser.waitForText("#message", "^(Not live|Error)");
        assertThat(browser.getTexts("#message").getFirst()).startsWith("Not live");
        upload.writeSeconds(0, 10, Math.floor(TestFeed.getSeconds(Instant.now())) - 10);
        waitUntil("the new file is shown", () -> browser.evaluateCondition(VIDEO + ".videoWidth == 160"));
        upload.writer.closeAtEnd();
    }

    @Test
    void marksTheSecondOfTwoEqualLocalTimes() throws Exception {
        Instant time = Instant.parse("2026-10-25T01:30:00Z");
        feed.recordFile(feed.encodeSource(Format.TS, 3, ""), TestFeed.getSeconds(time));
        browser.setDownloadDirectory(Files.createDirectory(directory.resolve("downloads")));
        try {
            browser.setTimeZone("Europe/Berlin");
            browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
            browser.waitForText("#message", "^End of the footage.$");
            browser.clickElement("#mark-to");
            setValue("clip-from", "2026-10-25T02:30:00");

            browser.clickElement("#download");

            browser.waitForText("#clip-result", ".");
            assertThat(browser.getTexts("#clip-result").getFirst()).startsWith("2026-10-25 02:30:00 (second time) to");
            waitForDownload();
        } finally {
            browser.setTimeZone("Asia/Kolkata");
        }
    }

    @Test
    void keepsBothEndsOfTypedRangeInOneOfTwoEqualHours() throws Exception {
        Instant time = Instant.parse("2026-10-25T00:30:30Z");
        feed.recordFile(feed.encodeSource(Format.TS, 3, ""), TestFeed.getSeconds(time));
        browser.setDownloadDirectory(Files.createDirectory(directory.resolve("downloads")));
        try {
            browser.setTimeZone("Europe/Berlin");
            browser.openUrl(gateway.getFileUrl(feed.path) + "?player");
            browser.waitForText("#message", "^End of the footage.$");
            setValue("clip-from", "2026-10-25T02:00:00");
            setValue("clip-to", "2026-10-25T02:31:00");

            browser.clickElement("#download");

            browser.waitForText("#clip-result", "^2026-10-25 02:30:30 to");
            waitForDownload();
        } finally {
            browser.setTimeZone("Asia/Kolkata");
        }
    }

    @Test
    void showsWhyMatroskaDoesNotPlay() throws Exception {
        feed.recordFile(feed.encodeSource(Format.MKV, 3, ""), 0);

        browser.openUrl(gateway.getFileUrl(feed.path) + "?player");

        browser.waitForText("#message", "^Error: .*clip");
    }

    /** The removal of {@link #directory} fails while the browser writes to it. */
    private void waitForDownload() throws Exception {
        var downloads = directory.resolve("downloads").toFile();
        waitUntil(
                "the download is complete",
                () -> Arrays.stream(downloads.list()).anyMatch(name -> name.endsWith(".ts")));
    }

    private static void setValue(String id, String value) {
        browser.evaluateExpression("document.getElementById('%s').value = '%s'".formatted(id, value));
    }
}
