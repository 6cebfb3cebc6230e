package io.leasefs.gateway.playback;

import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.Segment;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.media.Containers;
import io.leasefs.media.splice.Container;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/**
 * A playlist's MP4 fragment in which another recorder takes over. It is sent without the frames from {@code sampleOffset} on. Its byte range
 * is that of the stored fragment, because ffmpeg 5.1 fails on a playlist in which only some segments have one.
 */
record CutFragment(long headerOffset, long headerEndOffset, long startOffset, long sampleOffset) {
    static final String PARAMETER = "fragment";

    private static final Pattern OFFSETS = Pattern.compile("([0-9]{1,18})" + "-([0-9]{1,18})".repeat(3));

    /** Bounds the header and the {@code moof} box. */
    private static final int MAX_BOX_BYTES = 512 << 10;

    static String formatQuery(Segment segment) {
        return "?%s=%d-%d-%d-%d"
                .formatted(
                        PARAMETER,
                        segment.headerOffset(),
                        segment.headerOffset() + segment.getHeaderBytes(),
                        segment.startOffset(),
                        segment.endSampleOffset());
    }

    static CutFragment parseQuery(HttpExchange exchange) throws HttpStatusException {
        Matcher offsets = OFFSETS.matcher(exchange.getParameters(PARAMETER).getOrDefault(PARAMETER, ""));
        if (!offsets.matches()) {
            throw createRefusal();
        }
        long[] values = new long[offsets.groupCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = Long.parseLong(offsets.group(index + 1));
        }
        var fragment = new CutFragment(values[0], values[1], values[2], values[3]);
        if (values[0] >= values[1] || values[1] > values[2] || values[2] >= values[3]) {
            throw createRefusal();
        }
        return fragment;
    }

    boolean isWithinLimit(Footage footage, long fileId) throws IOException {
        return footage.isWithinLimit(fileId, headerOffset, headerEndOffset)
                && footage.isWithinLimit(fileId, startOffset, sampleOffset);
    }

    /** Returns the bytes of the file from {@code offset} on, which is in the fragment. */
    HttpExchange.BodySource openFragment(HttpExchange exchange, LeaseFsInputStream input, long offset)
            throws IOException {
        if (offset < startOffset || sampleOffset >= input.getKnownLength()) {
            throw createRefusal();
        }
        Container container = Containers.parseHeader(readStart(exchange, input, headerOffset, headerEndOffset));
        ByteBuffer start = readStart(exchange, input, startOffset, sampleOffset);
        if (container == null || !container.cutFragment(start, startOffset, sampleOffset)) {
            throw createRefusal();
        }
        start.position((int) Math.min(offset - startOffset, start.limit()));
        input.seek(offset + start.remaining());
        return target -> {
            int byteCount = Math.min(start.remaining(), target.remaining());
            target.put(start.slice(start.position(), byteCount));
            start.position(start.position() + byteCount);
            return byteCount > 0 ? byteCount : input.read(target);
        };
    }

    private static ByteBuffer readStart(HttpExchange exchange, LeaseFsInputStream input, long offset, long maxOffset)
            throws IOException {
        int byteCount = (int) Math.min(maxOffset - offset, MAX_BOX_BYTES);
        exchange.reserveMemory(byteCount);
        input.seek(offset);
        input.setExpectedEndOffset(offset + byteCount);
        return ByteBuffer.wrap(input.readNBytes(byteCount));
    }

    static HttpStatusException createRefusal() {
        return new HttpStatusException(
                HttpStatus.BAD_REQUEST_400,
                "query parameter \"fragment\" needs the offsets and the range that a playlist gives");
    }
}
