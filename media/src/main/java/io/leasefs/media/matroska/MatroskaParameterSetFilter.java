package io.leasefs.media.matroska;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.media.codec.ParameterSetTable;
import io.leasefs.media.splice.TrackFormats;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each key frame of H.264 or H.265 the parameter sets that neither it nor the stream's header has, so that a file can start
 * there. It needs clusters of a known size, and passes any other stream unchanged.
 */
public final class MatroskaParameterSetFilter {
    private static final int MAX_HEADER_BYTES = 1 << 20;
    private static final int MAX_CLUSTER_BYTES = 32 << 20;

    /** The first video track. */
    private record Track(
            long number, boolean isH265, int lengthBytes, List<ByteString> headerSets, ParameterSetTable table) {}

    private @Nullable Track track;
    private boolean isDisabled;

    /** Passes the filtered form of a prefix of {@code bytes} to {@code output}. The next call must start with the remaining bytes. */
    public void filterBytes(ByteBuffer bytes, boolean isEnd, Consumer<ByteBuffer> output) {
        while (!isDisabled && tryFilterElement(bytes, output)) {}
        if (isDisabled || isEnd) {
            output.accept(takeBytes(bytes, bytes.remaining()));
        }
    }

    private boolean tryFilterElement(ByteBuffer bytes, Consumer<ByteBuffer> output) {
        Track videoTrack = track;
        if (videoTrack == null) {
            var header = (MatroskaContainer) MatroskaContainer.parseHeader(bytes.slice());
            if (header == null) {
                isDisabled = bytes.remaining() > MAX_HEADER_BYTES;
                return false;
            }
            track = findTrack(header);
            isDisabled = track == null;
            output.accept(takeBytes(bytes, header.getHeaderBytes()));
            return true;
        }
        Element element = Element.parseHeader(bytes, bytes.position());
        if (element == null) {
            return false;
        }
        isDisabled = element.id() == 0 || element.bodyBytes() < 0 || element.bodyBytes() > MAX_CLUSTER_BYTES;
        if (isDisabled || element.getTotalBytes() > bytes.remaining()) {
            return false;
        }
        ByteBuffer whole = takeBytes(bytes, (int) element.getTotalBytes());
        ByteString body = element.id() == Element.CLUSTER
                ? filterChildren(videoTrack, whole.slice(element.headerBytes(), (int) element.bodyBytes()))
                : null;
        output.accept(
                body == null ? whole : Element.encodeElement(element.id(), body).asReadOnlyByteBuffer());
        return true;
    }

    private static @Nullable Track findTrack(MatroskaContainer header) {
        TrackFormats.Format format = header.formats.formatsById().get(header.videoTrackNumber);
        if (format == null || format.parameterSets().lengthBytes() == 0) {
            return null;
        }
        boolean isH265 = format.codec().equals(TrackFormats.H265);
        int lengthBytes = format.parameterSets().lengthBytes();
        List<ByteString> sets = listSets(
                format.parameterSets().nalUnits().asReadOnlyByteBuffer().slice(), isH265, lengthBytes);
        return new Track(header.videoTrackNumber, isH265, lengthBytes, sets, new ParameterSetTable(isH265, sets));
    }

    /** Returns the new body of a cluster or a block group, or null if it is unchanged. */
    private static @Nullable ByteString filterChildren(Track track, ByteBuffer body) {
        List<Element.Child> children = Element.parseChildren(body);
        boolean hasReference = children.stream().anyMatch(child -> child.id() == Element.REFERENCE_BLOCK);
        var newBodies = new ArrayList<@Nullable ByteString>();
        for (Element.Child child : children) {
            newBodies.add(
                    switch (child.id()) {
                        case Element.BLOCK_GROUP -> filterChildren(track, child.body());
                        case Element.BLOCK, Element.SIMPLE_BLOCK -> filterBlock(track, child, hasReference);
                        default -> null;
                    });
        }
        if (newBodies.stream().allMatch(newBody -> newBody == null)) {
            return null;
        }
        ByteString result = ByteString.EMPTY;
        for (int index = 0; index < children.size(); index++) {
            Element.Child child = children.get(index);
            ByteString newBody = newBodies.get(index);
            if (child.id() != Element.CHECKSUM) {
                result = result.concat(Element.encodeElement(
                        child.id(),
                        newBody == null ? ByteString.copyFrom(child.body().duplicate()) : newBody));
            }
        }
        return result;
    }

    private static @Nullable ByteString filterBlock(Track track, Element.Child child, boolean hasReference) {
        ByteBuffer block = child.body();
        if (!MatroskaParser.hasBlockHeader(block) || Element.readVarint(block, 0) != track.number()) {
            return null;
        }
        int frameIndex = Element.getVarintBytes(block, 0) + MatroskaParser.BLOCK_FIELD_BYTES;
        ByteBuffer frame = block.slice(frameIndex, block.limit() - frameIndex);
        int lengthBytes = track.lengthBytes();
        List<ByteString> requiredSets = track.table().addFrame(listSets(frame, track.isH265(), lengthBytes));
        boolean isKeyFrame = child.id() == Element.BLOCK ? !hasReference : MatroskaParser.hasKeyFrameFlag(block);
        if (!isKeyFrame || track.headerSets().containsAll(requiredSets)) {
            return null;
        }
        // An access unit delimiter stays the first unit.
        int insertionIndex = frameIndex;
        if (frame.limit() > lengthBytes
                && getType(frame.get(lengthBytes), track.isH265()) == (track.isH265() ? 35 : 9)) {
            insertionIndex += lengthBytes + readUnitBytes(frame, lengthBytes, lengthBytes);
        }
        ByteString bytes = ByteString.copyFrom(block.duplicate());
        ByteString result = bytes.substring(0, insertionIndex);
        for (ByteString set : requiredSets) {
            result = result.concat(
                            ByteString.copyFrom(Longs.toByteArray(set.size()), Long.BYTES - lengthBytes, lengthBytes))
                    .concat(set);
        }
        return result.concat(bytes.substring(insertionIndex));
    }

    private static List<ByteString> listSets(ByteBuffer sample, boolean isH265, int lengthBytes) {
        var sets = new ArrayList<ByteString>();
        for (int index = lengthBytes; index < sample.limit(); ) {
            int unitBytes = readUnitBytes(sample, index, lengthBytes);
            int type = getType(sample.get(index), isH265);
            if (unitBytes > 0 && (isH265 ? type >= 32 && type <= 34 : type == 7 || type == 8)) {
                sets.add(ParameterSetTable.removeTrailingZeros(ByteString.copyFrom(sample.slice(index, unitBytes))));
            }
            index += unitBytes + lengthBytes;
        }
        return sets;
    }

    /** Returns the length of the unit at {@code unitIndex}, as far as {@code sample} has it. */
    private static int readUnitBytes(ByteBuffer sample, int unitIndex, int lengthBytes) {
        return (int) Math.min(
                Element.readUnsigned(sample.slice(unitIndex - lengthBytes, lengthBytes)), sample.limit() - unitIndex);
    }

    private static int getType(byte unitHeader, boolean isH265) {
        return isH265 ? unitHeader >> 1 & 0x3F : unitHeader & 0x1F;
    }

    private static ByteBuffer takeBytes(ByteBuffer bytes, int byteCount) {
        ByteBuffer prefix = bytes.slice(bytes.position(), byteCount);
        bytes.position(bytes.position() + byteCount);
        return prefix;
    }
}
