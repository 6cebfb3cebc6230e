package io.leasefs.media.mp4;

import io.leasefs.media.splice.Frame;
import io.leasefs.media.splice.FrameScanner;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Lists the samples of each fragment in the order of their times. */
final class Mp4FrameScanner implements FrameScanner {
    private record ListedSample(Sample sample, long timeMillis, boolean isPrimary, boolean isFirst) {}

    private final Mp4Movie movie;
    private final Predicate<ByteBuffer> lossDetector;
    private final Deque<ListedSample> samples = new ArrayDeque<>();
    private long fragmentOffset;
    private long boxOffset = -1;

    Mp4FrameScanner(Mp4Container container) {
        movie = container.movie;
        lossDetector =
                container.formats.createLossDetector(movie.tracks().get(0).id());
    }

    @Override
    public long scanFrames(ByteBuffer bytes, long offset, boolean isLast, Consumer<Frame> consumer) {
        boxOffset = boxOffset < 0 ? offset : boxOffset;
        long endOffset = offset + bytes.limit();
        try {
            while (true) {
                for (ListedSample next; (next = samples.peek()) != null; samples.remove()) {
                    long sampleOffset = fragmentOffset + next.sample.offset();
                    int prefixBytes = (int) Math.min(next.sample.size(), LOOKAHEAD_BYTES);
                    boolean isReadable = sampleOffset >= offset && sampleOffset + prefixBytes <= endOffset;
                    if (next.isPrimary && !isReadable && !isLast && sampleOffset >= offset) {
                        return sampleOffset;
                    }
                    boolean lacksReference = next.isPrimary
                            && lossDetector.test(
                                    isReadable
                                            ? bytes.slice((int) (sampleOffset - offset), prefixBytes)
                                            : ByteBuffer.allocate(0));
                    consumer.accept(new Frame(
                            fragmentOffset,
                            next.timeMillis,
                            next.isPrimary,
                            next.sample.isKeyFrame(),
                            lacksReference,
                            next.isFirst ? 0 : sampleOffset));
                }
                if (boxOffset < offset || boxOffset + 2 * Mp4Box.HEADER_BYTES > endOffset) {
                    return boxOffset;
                }
                ByteBuffer rest = bytes.slice((int) (boxOffset - offset), (int) (endOffset - boxOffset));
                var box = new Mp4Box(rest);
                if (box.getSize() < box.getHeaderBytes() || box.getSize() > Integer.MAX_VALUE) {
                    return -1;
                }
                if (box.getType().equals("moof")) {
                    if (box.getSize() > rest.limit()) {
                        return boxOffset;
                    }
                    listSamples(new Mp4Box(rest.slice(0, (int) box.getSize())));
                }
                boxOffset += box.getSize();
            }
        } catch (MalformedMp4Exception error) {
            return -1;
        }
    }

    private void listSamples(Mp4Box box) throws MalformedMp4Exception {
        fragmentOffset = boxOffset;
        var listedSamples = new ArrayList<ListedSample>();
        var listedTrackIds = new HashSet<Long>();
        Mp4Track primary = movie.tracks().get(0);
        for (TrackFragment part : new Mp4Fragment(box, boxOffset, movie).getTracks()) {
            Mp4Track track = part.getTrack();
            for (Sample sample : part.listSamples()) {
                long timeMillis = (long) (sample.time() * 1000.0 / Math.max(1, track.timescale()));
                listedSamples.add(
                        new ListedSample(sample, timeMillis, track.equals(primary), listedTrackIds.add(track.id())));
            }
        }
        listedSamples.sort(Comparator.comparingLong(ListedSample::timeMillis));
        samples.addAll(listedSamples);
    }
}
