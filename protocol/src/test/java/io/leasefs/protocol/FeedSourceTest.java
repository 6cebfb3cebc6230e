package io.leasefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.error.LeaseFsException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedSourceTest {
    @ParameterizedTest
    @CsvSource({
        "rtsp://admin:secret@camera:554/stream1, rtsp://***@camera:554/stream1",
        "RTSP://admin:p@secret@[::1]/stream1, rtsp://***@[::1]/stream1",
        "rtsp://admin:%73ecret@camera, rtsp://***@camera",
        "rtsp://camera/user=admin&password=secret&channel=1, rtsp://camera/user=***",
        "http://camera/video.cgi?user=admin&pwd=secret, http://camera/video.cgi?***",
        "srt://camera:9000?streamid=read:gate:admin:secret, srt://camera:9000?***",
        "rtmp://server/live/secret, rtmp://server/live/***"
    })
    void hidesSecrets(String url, String expectedText) throws LeaseFsException {
        FeedSource source = FeedSource.parseUrl(url);

        assertThat(source.formatForAdmin()).isEqualTo(expectedText);
        assertThat(source.revealUrl()).isEqualToIgnoringCase(url);
        assertThat(source.redactMessage("cannot open " + url + " now"))
                .isEqualTo("cannot open " + source + " now")
                .doesNotContain("secret");
        assertThat(source.redactMessage("the key p@secret is wrong")).doesNotContain("secret");
    }

    @ParameterizedTest
    @CsvSource({
        "rtsps://camera:7441/k3yInPath?enableSrtp, rtsps://camera:7441/***",
        "http://user:word@camera/k3yInPath/live.m3u8, http://***@camera/***",
        "rtmp://server/k3yInPath/name, rtmp://server/***"
    })
    void hidesPath(String url, String expectedText) throws LeaseFsException {
        FeedSource source = FeedSource.parseUrl(url);

        assertThat(source).hasToString(expectedText);
        assertThat(source.redactMessage("no stream k3yInPath at " + url)).isEqualTo("no stream *** at " + expectedText);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "/secret.ts",
                "file:///secret.ts",
                "file://host/secret.ts",
                "pipe:0",
                "-i",
                "concat:rtsp://camera|secret.ts",
                "subfile,,start,0,end,0,,:http://secret",
                "tcp://camera:1",
                "rtsp://",
                "rtsp://admin:secret",
                "rtsp://admin:12/secret@camera/stream",
                "rtsp://camera/secret live=1",
                "rtsp://camera/a'\nfile 'secret",
                "rtsp://camera/sécret"
            })
    void refusesAnythingButNetworkUrlWithoutQuotingIt(String url) {
        assertThatThrownBy(() -> FeedSource.parseUrl(url))
                .isInstanceOf(LeaseFsException.class)
                .hasMessageNotContaining("secret");
    }
}
