package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * An elementary stream of 40 distinct frames, with a key frame every 10.
 *
 * @param frames the NAL units of each frame without start codes, the access unit delimiter first
 */
record TestVideo(boolean isHevc, ByteString bytes, List<List<byte[]>> frames) {
    static final int FRAME_COUNT = 40;
    static final int GROUP_LENGTH = 10;
    static final String SMALL = "160x96";
    static final String LARGE = "256x144";

    private static final String PARAMETERS = "aud=1:keyint=10:min-keyint=10:scenecut=0:bframes=0:repeat-headers=1";

    static TestVideo encodeH264(String size, String extraParameters) throws Exception {
        return encodeVideo(false, size, "libx264 -x264-params " + PARAMETERS + extraParameters + " -f h264");
    }

    static TestVideo encodeHevc(String size) throws Exception {
        return encodeVideo(
                true, size, "libx265 -x265-params " + PARAMETERS + ":open-gop=0:log-level=none:pools=none -f hevc");
    }

    static String formatSource(String size) {
        return "-f lavfi -i testsrc2=s=%s:r=10 -frames:v %d -pix_fmt yuv420p -threads 1".formatted(size, FRAME_COUNT);
    }

    byte[] getContent() {
        return bytes.toByteArray();
    }

    int getType(byte[] unit) {
        return isHevc ? unit[0] >> 1 & 0x3F : unit[0] & 0x1F;
    }

    boolean isParameterSet(byte[] unit) {
        return isHevc ? getType(unit) >= 32 && getType(unit) <= 34 : getType(unit) == 7 || getType(unit) == 8;
    }

    boolean isDelimiter(byte[] unit) {
        return getType(unit) == (isHevc ? 35 : 9);
    }

    List<byte[]> listParameterSets() {
        return frames.getFirst().stream().filter(this::isParameterSet).toList();
    }

    List<List<byte[]>> removeUnits(Predicate<byte[]> isRemoved) {
        return frames.stream()
                .map(units -> units.stream().filter(isRemoved.negate()).toList())
                .toList();
    }

    /** Returns a video tag of FLV for the sequence header, and one for each frame. */
    byte[] formatFlvTags(int startMillis) {
        var tags = ByteBuffer.allocate(2 * bytes.size());
        byte[] sequenceSet = listParameterSets().getFirst();
        byte[] pictureSet = listParameterSets().getLast();
        ByteBuffer header = ByteBuffer.allocate(1000)
                .put(new byte[] {0x17, 0, 0, 0, 0, 1})
                .put(sequenceSet, 1, 3)
                .putShort((short) 0xFFE1)
                .putShort((short) sequenceSet.length)
                .put(sequenceSet)
                .put((byte) 1)
                .putShort((short) pictureSet.length)
                .put(pictureSet);
        putFlvTag(tags, startMillis, header.flip());
        List<List<byte[]>> slices = removeUnits(unit -> isParameterSet(unit) || isDelimiter(unit));
        for (int index = 0; index < slices.size(); index++) {
            ByteBuffer body = ByteBuffer.allocate(bytes.size())
                    .put((byte) (index % GROUP_LENGTH == 0 ? 0x17 : 0x27))
                    .putInt(1 << 24);
            slices.get(index).forEach(unit -> body.putInt(unit.length).put(unit));
            putFlvTag(tags, startMillis + 100 * index, body.flip());
        }
        return ByteString.copyFrom(tags.flip()).toByteArray();
    }

    private static void putFlvTag(ByteBuffer tags, int timeMillis, ByteBuffer body) {
        int length = body.remaining();
        tags.putInt(9 << 24 | length)
                .putInt(timeMillis << 8)
                .put(new byte[3])
                .put(body)
                .putInt(length + 11);
    }

    private static TestVideo encodeVideo(boolean isHevc, String size, String encoder) throws Exception {
        byte[] content = Clips.runFfmpeg(formatSource(size) + " -preset ultrafast -c:v " + encoder + " -");
        var video = new TestVideo(isHevc, ByteString.copyFrom(content), new ArrayList<>());
        for (String text : Splitter.on("\0\0\1").split(new String(content, ISO_8859_1))) {
            byte[] unit = CharMatcher.is('\0').trimTrailingFrom(text).getBytes(ISO_8859_1);
            if (unit.length > 0 && video.isDelimiter(unit)) {
                video.frames.add(new ArrayList<>());
            }
            if (unit.length > 0 && !video.frames.isEmpty()) {
                video.frames.getLast().add(unit);
            }
        }
        return video;
    }
}
