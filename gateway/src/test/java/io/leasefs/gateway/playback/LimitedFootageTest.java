package io.leasefs.gateway.playback;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a link to a range of time gives. */
class LimitedFootageTest extends FootageTestCase {
    @ParameterizedTest
    @ValueSource(strings = {"lt(n\\,100)+gte(n\\,300)", "lt(n\\,100)"})
    void omitsAudioThatContinuesAfterLastPicture(String selection) throws Exception {
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 1, ""));
        upload.writePackets(Clips.runFfmpeg("-f lavfi -i testsrc2=d=14 -f lavfi -i sine=d=14" + Clips.H264_AND_AAC
                + " -bf 0 -sc_threshold 0 -vf select=" + selection
                + " -vsync vfr -max_interleave_delta 0 -f mpegts -"));
        upload.writer.closeAtEnd();
        Footage link = limitFootage(-5, 6);

        for (byte[] bytes : List.of(readClip(link, TimeRange.ALL), readPlaylist(link, TimeRange.ALL))) {
            List<Double> times = listFrameTimes(bytes, "a");
            assertThat(times.getLast() - times.getFirst()).isBetween(2.0, 6.0);
        }
    }

    @Test
    void omitsRecoveredBytesWithoutCaptureTimes() throws Exception {
        Source source = feed.encodeSource(Format.TS, 8, " -bf 0");
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 3, 0);
        upload.writer.closeAtEnd();
        LeaseFsOutputStream output = client.appendFile(upload.filePath);
        output.write(Bytes.concat(source.units().subList(100, 200).toArray(byte[][]::new)));
        output.flushAsync().join();
        client.recoverLease(upload.filePath);

        assertThat(feed.decodeFrames(readClip(limitFootage(-5, 6), TimeRange.ALL)))
                .isEqualTo(source.frames().subList(0, 75));
        assertThat(decodeClip(0, 6)).isEqualTo(source.frames().subList(0, 75));
    }

    @Test
    void omitsFragmentThatStartsBeforeRange() throws Exception {
        byte[] stream = Clips.encodeClip(9, Clips.H264_AND_AAC + " -an -bf 0 -sc_threshold 0 -g 40" + Clips.MPEG_TS);
        Source source = feed.divideSource(
                Format.MP4,
                9,
                Clips.runFfmpeg("-i " + Files.write(directory.resolve("source"), stream)
                        + " -c copy -f mp4 -movflags empty_moov+default_base_moof -frag_duration 1000000 -"));
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 9, 0);
        upload.writer.closeAtEnd();
        long fileId = client.getStatus(upload.filePath).inodeId();
        int fragmentOffset = Clips.findFragment(source.bytes(), 1);

        // The fragment of second 1 has the key frame of second 1.6.
        assertThat(limitFootage(1.5, 20).isWithinLimit(fileId, fragmentOffset, fragmentOffset + 100))
                .isFalse();
        assertThat(feed.decodeFrames(readClip(limitFootage(1.5, 20), TimeRange.ALL)))
                .isEqualTo(source.frames().subList(80, 225));
        assertThat(feed.decodeFrames(readClip(limitFootage(0.9, 20), TimeRange.ALL)))
                .isEqualTo(source.frames().subList(40, 225));
    }

    @ParameterizedTest
    @EnumSource(names = {"MP4", "MKV"})
    void omitsFragmentThatEncoderHeldDuringPause(Format format) throws Exception {
        Source source = feed.encodeSource(format, 6, "");
        Upload upload = feed.startUpload(source);
        upload.writeBeforePause(0, 3, 0, 20);
        upload.writeSeconds(3, 6, 20);
        upload.writer.closeAtEnd();

        assertThat(feed.decodeFrames(readClip(limitFootage(-5, 8), TimeRange.ALL)))
                .isEqualTo(source.frames().subList(0, 50));
        assertThat(feed.decodeFrames(readClip(limitFootage(-5, 30), TimeRange.ALL)))
                .isEqualTo(source.frames());
    }

    @ParameterizedTest
    @EnumSource
    void keepsLastGroupBeforeGap(Format format) throws Exception {
        Source source = feed.encodeSource(format, 3, "");
        feed.recordFile(source, 0);

        assertThat(feed.decodeFrames(readClip(limitFootage(0, 8), TimeRange.ALL)))
                .isEqualTo(source.frames());
    }

    @Test
    void allowsSegmentBetweenTwoStalls() throws Exception {
        Source source = feed.encodeSource(Format.TS, 4, " -bf 0 -g 75");
        Upload upload = feed.startUpload(source);
        upload.writeFrames(0, 20, 0);
        upload.writeFrames(20, 40, 4);
        upload.writeFrames(40, 100, 8);
        upload.writer.closeAtEnd();

        assertThat(feed.decodeFrames(readPlaylist(limitFootage(-5, 20), TimeRange.ALL)))
                .isEqualTo(source.frames());
        assertThat(feed.decodeFrames(readPlaylist(limitFootage(2, 20), TimeRange.ALL)))
                .isEqualTo(source.frames().subList(75, 100));
    }
}
