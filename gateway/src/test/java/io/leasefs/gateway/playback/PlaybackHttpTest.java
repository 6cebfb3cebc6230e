package io.leasefs.gateway.playback;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getSeconds;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.EmbeddedGatewayTestCase;
import io.leasefs.gateway.SignedLinks;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlaybackHttpTest extends EmbeddedGatewayTestCase {
    @TempDir
    Path directory;

    private TestFeed feed;

    @BeforeEach
    void createFeed() throws IOException {
        feed = new TestFeed(gateway.client, directory);
    }

    @Test
    void answersTimelineAndClip() throws Exception {
        Source source = feed.encodeSource(Format.MP4, 3, "");
        feed.recordFile(source, 0);
        feed.recordFile(source, 10);
        String range = "&from=2026-03-01T13:00:01.5+01:00&to=2026-03-01T12:00:12Z";

        assertThat(readText("/files" + feed.path + "?timeline" + range)).isEqualToIgnoringWhitespace("""
                {"spans": [
                  {"start": "2026-03-01T12:00:01.500Z", "end": "2026-03-01T12:00:03.000Z", "estimated": false, "live": false},
                  {"start": "2026-03-01T12:00:10.000Z", "end": "2026-03-01T12:00:12.000Z", "estimated": false, "live": false}],
                 "gaps": [{"start": "2026-03-01T12:00:03.000Z", "end": "2026-03-01T12:00:10.000Z"}]}""");
        HttpResponse<byte[]> clip = gateway.getPath(feed.path + "?clip" + range);
        assertThat(getHeader(clip, "LeaseFS-Clip-Start")).isEqualTo("2026-03-01T12:00:01.000Z");
        assertThat(getHeader(clip, "LeaseFS-Clip-Gaps")).isEqualTo("2026-03-01T12:00:03.000Z/2026-03-01T12:00:10.000Z");
        assertThat(getHeader(clip, "Content-Disposition")).endsWith("-20260301T120001Z.mp4\"");
        assertThat(feed.decodeFrames(clip.body())).hasSize(100);
        for (String query :
                List.of("clip", "clip&from=noon", "timeline&from=-1s&to=-2s", "timeline&x", "playlist&window=9d")) {
            assertThat(gateway.getPath(feed.path + "?" + query).statusCode())
                    .as(query)
                    .isEqualTo(400);
        }
        for (String query : List.of("clip", "playlist")) {
            assertThat(gateway.getPath(feed.path + "?" + query + "&from=-2s&to=-1s")
                            .statusCode())
                    .isEqualTo(404);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"TS", "MP4"})
    void playsPlaylistOfLimitedLinkAndNoOtherByte(Format format) throws Exception {
        Source source = feed.encodeSource(format, 8, "");
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 8, 0);
        upload.writer.closeAtEnd();
        String link = SignedLinks.createLink(gateway.client, feed.path, Duration.ofHours(1), createRange(1.5, 5.5));
        String url = gateway.getScheme() + gateway.address + link;

        assertThat(Clips.decodeFrames("-i " + url + "?playlist"))
                .isEqualTo(source.frames().subList(50, 125));
        assertThat(feed.decodeFrames(sendRequest(link + "?clip&from=-3650d", "").body()))
                .isEqualTo(source.frames().subList(50, 125));
        assertThat(readText(link + "?timeline"))
                .contains("12:00:01.500Z", "12:00:05.500Z")
                .doesNotContain("12:00:00");
        List<Segment> segments = feed.footage.listSegments(TimeRange.ALL, true);
        String fileLink = link + UrlPaths.encodePath(upload.filePath.substring(feed.path.length()));
        long startOffset = segments.get(2).startOffset();
        long endOffset = segments.get(4).endOffset();
        assertThat(sendRequest(fileLink, "bytes=%d-%d".formatted(startOffset, endOffset - 1))
                        .body())
                .isEqualTo(Arrays.copyOfRange(source.bytes(), (int) startOffset, (int) endOffset));
        for (String range : List.of(
                "",
                "bytes=0-",
                "bytes=-9",
                "bytes=0-9999",
                "bytes=%d-%d".formatted(startOffset - 1, startOffset),
                "bytes=%d-%d".formatted(startOffset, endOffset))) {
            assertThat(sendRequest(fileLink, range).statusCode()).as(range).isEqualTo(403);
        }
        for (String target : List.of(link, fileLink + "?follow", fileLink + "?indexed", fileLink + "?prefix")) {
            assertThat(sendRequest(target, "").statusCode()).as(target).isEqualTo(403);
        }
        assertThatThrownBy(() -> gateway.client.redeemReadLink(
                        Splitter.on('/').splitToList(link).get(2), feed.path))
                .isInstanceOf(PermissionDeniedException.class);
    }

    @Test
    void playsEachFrameOnceWhereRecorderTakesOverInsideFragment() throws Exception {
        Source first = feed.encodeSource(Format.MP4, 4, " -bf 0");
        Source second = feed.encodeSource(Format.MP4, 4, " -bf 0 -vf vflip");
        feed.recordFile(first, 0);
        feed.recordFile(second, 2.6);
        String link = SignedLinks.createLink(gateway.client, feed.path, Duration.ofHours(1), createRange(-1, 10));
        String playlist = readText(link + "?playlist");
        String target = playlist.lines()
                .filter(line -> line.contains("?fragment="))
                .findFirst()
                .orElseThrow();
        String fileTarget = "/" + target.substring(target.indexOf("day"));
        var bytes = new ByteArrayOutputStream();
        bytes.write(first.bytes(), 0, Clips.findFragment(first.bytes(), 3));
        int startOffset = bytes.size();
        String range = "bytes=%d-%d".formatted(startOffset, startOffset + 99);
        bytes.write(sendRequest(link + fileTarget, range).body());
        bytes.write(sendRequest(link + fileTarget, "bytes=%d-%d".formatted(startOffset + 100, first.bytes().length - 1))
                .body());

        assertThat(feed.decodeFrames(bytes.toByteArray()))
                .isEqualTo(first.frames().subList(0, 90));
        assertThat(Clips.decodeFrames(
                        "-i %s%s%s?playlist&to=%s".formatted(gateway.getScheme(), gateway.address, link, getTime(10))))
                .startsWith(first.frames().subList(0, 90).toArray(String[]::new))
                .doesNotContain(first.frames().get(90));
        assertThat(sendRequest("/files" + feed.path + fileTarget, range).statusCode())
                .isEqualTo(206);
        String shortLink = SignedLinks.createLink(gateway.client, feed.path, Duration.ofHours(1), createRange(0, 2));
        assertThat(sendRequest(shortLink + fileTarget, range).statusCode()).isEqualTo(403);
        for (String offsets : List.of("", "0-1-2", "3-2-1-0", "0-100-200-300", "0-100-200-999999999")) {
            assertThat(sendRequest("/files" + feed.path + "/day%200/0.mp4?fragment=" + offsets, range)
                            .statusCode())
                    .as(offsets)
                    .isEqualTo(400);
        }
    }

    @Test
    void answersLimitedLinkEquallyForExistingAndMissingNames() throws Exception {
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 2, ""));
        upload.writeSeconds(0, 2, 100);
        upload.writer.closeAtEnd();
        String link = SignedLinks.createLink(gateway.client, feed.path, Duration.ofHours(1), createRange(0, 5));

        for (String query : List.of("", "?timeline", "?clip", "?playlist", "?playlist&window=1s", "?player")) {
            HttpResponse<byte[]> missing = sendRequest(link + "/absent" + query, "bytes=0-187");
            for (String name : List.of("/day%200", "/day%200/0.ts", "/day%200/0.ts/child")) {
                HttpResponse<byte[]> response = sendRequest(link + name + query, "bytes=0-187");
                assertThat(response.statusCode()).as(name + query).isEqualTo(missing.statusCode());
                assertThat(new String(response.body(), UTF_8).replace(name.replace("%20", " "), "/absent"))
                        .isEqualTo(new String(missing.body(), UTF_8));
            }
        }
    }

    @Test
    void extendsLivePlaylistAcrossFilesWithEqualNumbersOnBothGateways() throws Exception {
        Source source = feed.encodeSource(Format.TS, 8, "");
        double startSeconds = Math.floor(getSeconds(Instant.now())) - 20;
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 3, startSeconds);
        HttpResponse<byte[]> redirect = gateway.getPath(feed.path + "?playlist&from=-60s&window=1s");
        assertThat(redirect.statusCode()).isEqualTo(301);
        URI uri = redirect.uri().resolve(getHeader(redirect, "Location"));
        String target = uri.getRawPath() + "?" + uri.getRawQuery();

        assertThat(readText(target))
                .contains("MEDIA-SEQUENCE:0")
                .doesNotContain("ENDLIST")
                .satisfies(text -> assertThat(text.split("#EXTINF:1.000")).hasSize(3));
        upload.writeSeconds(3, 8, startSeconds + 3);
        upload.writer.closeAtEnd();
        feed.startUpload(source).writeSeconds(0, 3, startSeconds + 12);

        String playlist = readText(target);
        assertThat(playlist)
                .contains("MEDIA-SEQUENCE:4")
                .containsOnlyOnce("#EXT-X-DISCONTINUITY\n")
                .contains("day%200/1.ts");
        assertThat(new String(
                        gateway.sendRequest(gateway.createRequest(gateway.secondAddress, target)
                                        .setHeader("Authorization", "Bearer " + gateway.token))
                                .body(),
                        UTF_8))
                .isEqualTo(playlist);
    }

    @Test
    void refusesPlaylistAcrossChangeOfCodec() throws Exception {
        feed.recordFile(feed.encodeSource(Format.TS, 2, ""), 0);
        feed.recordFile(feed.encodeSource(Format.TS, 2, " -s 160x120"), 5);
        feed.recordFile(feed.encodeSource(Format.TS, 2, " -c:v mpeg2video -sc_threshold 1e9"), 10);
        String target = "/files" + feed.path + "?playlist&decoder-reset&from=" + getTime(0) + "&to=";

        assertThat(sendRequest(target + getTime(9), "").statusCode()).isEqualTo(200);
        assertThat(sendRequest(target + getTime(20), "").statusCode()).isEqualTo(415);
        assertThat(readText(target + getTime(20))).contains("the video changes", "at 2026-03-01T12:00:10.000Z");
    }

    @Test
    void listsMp4AcrossChangeOfResolutionOnlyForPlayerThatResetsItsDecoder() throws Exception {
        feed.recordFile(feed.encodeSource(Format.MP4, 2, ""), 0);
        feed.recordFile(feed.encodeSource(Format.MP4, 2, ""), 5);
        feed.recordFile(feed.encodeSource(Format.MP4, 2, " -s 160x120"), 10);
        String target = "/files" + feed.path + "?playlist&from=" + getTime(0) + "&to=";

        assertThat(sendRequest(target + getTime(9), "").statusCode()).isEqualTo(200);
        assertThat(readText(target + getTime(20))).contains("the resolution", "at 2026-03-01T12:00:10.000Z");
        assertThat(readText(target + getTime(20) + "&decoder-reset")).contains("#EXT-X-ENDLIST");
    }

    @Test
    void forbidsCachingOfSegmentOfOpenFile() throws Exception {
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 2, ""));
        upload.writeSeconds(0, 2, 0);

        HttpResponse<byte[]> response = sendRequest("/files" + UrlPaths.encodePath(upload.filePath), "bytes=0-187");

        assertThat(response.statusCode()).isEqualTo(206);
        assertThat(getHeader(response, "Cache-Control")).isEqualTo("no-store");
    }

    @Test
    void startsFollowerOfRecordingAtPresentationTime() throws Exception {
        Source source = feed.encodeSource(Format.MP4, 45, " -s 64x48");
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 45, 0);
        upload.writer.closeAtEnd();

        for (Map.Entry<String, Integer> start :
                Map.of("end", 44, "40.5", 40, "20.5", 20, "0", 0).entrySet()) {
            byte[] body = sendRequest(
                            "/files" + UrlPaths.encodePath(upload.filePath) + "?follow&start=" + start.getKey(), "")
                    .body();
            int skippedBytes =
                    Clips.findFragment(source.bytes(), start.getValue()) - Clips.findFragment(source.bytes(), 0);
            assertThat(body.length).as(start.getKey()).isEqualTo(source.bytes().length - skippedBytes);
        }
    }

    private static String readText(String target) throws Exception {
        return new String(sendRequest(target, "").body(), UTF_8);
    }

    private static HttpResponse<byte[]> sendRequest(String target, String range) throws Exception {
        HttpRequest.Builder request =
                gateway.createRequest(gateway.address, target).setHeader("Authorization", "Bearer " + gateway.token);
        return gateway.sendRequest(range.isEmpty() ? request : request.header("Range", range));
    }
}
