package io.leasefs.ingest.ffmpeg;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import org.junit.jupiter.api.Test;

class FfmpegCommandTest {
    @Test
    void decodesTextParametersOfSrt() throws Exception {
        assertThat(formatScript("srt://relay:1?passphrase=pass%40phrase%2F100%'&latency=5&streamid=%23!::r=a"))
                .contains("""
                        file 'srt://relay:1?latency=5&'
                        option passphrase 'pass@phrase/100%'\\'''
                        option streamid '#!::r=a'
                        """);
    }

    @Test
    void decodesNoLineBreakAndNoOtherScheme() throws Exception {
        assertThat(formatScript("srt://relay:1?passphrase=a%0Afile%20b"))
                .contains("file 'srt://relay:1?passphrase=a%0Afile%20b'\n")
                .doesNotContain("option passphrase");
        assertThat(formatScript("http://relay/?streamid=%40$1")).contains("file 'http://relay/?streamid=%40$1'\n");
    }

    private static String formatScript(String url) throws Exception {
        FeedSource source = FeedSource.parseUrl(url);
        return FfmpegCommand.formatScript(source, RemuxOptions.createDefault(IngestContainer.MPEG_TS, source));
    }
}
