package io.leasefs.gateway.download;

import com.google.protobuf.ByteString;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.playback.UnplayableFootageException;
import io.leasefs.gateway.mp4.Mp4Index;
import io.leasefs.gateway.mp4.Mp4Indexer;
import io.leasefs.gateway.mp4.Mp4Start;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import io.leasefs.protocol.error.NotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Sends fragmented MP4 in forms that a browser plays at once. Without an index, a browser reads every fragment's header
 * first.
 */
final class Mp4Sender {
    private static final Set<String> MEDIA_DESTINATIONS = Set.of("video", "audio");

    private final Mp4Indexer indexer = new Mp4Indexer();
    private final FollowSender followSender;

    Mp4Sender(FollowSender followSender) {
        this.followSender = followSender;
    }

    /**
     * Redirects the first request of a media element to the indexed form of a fragmented MP4. Returns false for every
     * other request, so a download gets the stored bytes.
     *
     * <p>The indexed form has other offsets, so a player must send all later requests to the redirect's target, and must
     * have no bytes of the plain URL. Chromium, the only browser that sends {@code Sec-CH-UA}, does so. See
     * journal/browser-playback.md.
     */
    boolean tryRedirectPlayer(HttpExchange exchange, RequestedPath target, LeaseFsInputStream input)
            throws IOException {
        if (!MEDIA_DESTINATIONS.contains(exchange.getHeader("Sec-Fetch-Dest"))
                || exchange.getHeader("Sec-CH-UA").isEmpty()
                || !exchange.getHeader("Range").equals("bytes=0-")) {
            return false;
        }
        long length = input.resolveLength();
        if (findInsertableIndex(target, input, length).isEmpty()) {
            return false;
        }
        redirectToIndexedForm(exchange, length);
        return true;
    }

    /** Sends the file with a segment index after its header, or unchanged if it cannot have one. */
    void sendIndexedFile(
            HttpExchange exchange,
            RequestedPath target,
            String contentType,
            LeaseFsInputStream input,
            OptionalLong pinnedLength)
            throws IOException {
        long length = pinnedLength.orElse(input.resolveLength());
        if (length > input.resolveLength()) {
            throw RangeSender.createRangeError(exchange, input.resolveLength());
        }
        if (pinnedLength.isEmpty() && input.isFileOpen()) {
            redirectToIndexedForm(exchange, length);
            return;
        }
        Validators validators = target.getValidators(input, length);
        Optional<Mp4Index> index = findInsertableIndex(target, input, length);
        if (index.isEmpty()) {
            RangeSender.sendContent(exchange, contentType, length, validators, RangeSender.openFile(input));
            return;
        }
        long headerLength = index.get().getHeaderLength();
        ByteBuffer sidx = index.get().encodeSegmentIndex();
        RangeSender.sendContent(
                exchange,
                ContentTypes.MP4,
                index.get().getEndOffset() + sidx.limit(),
                validators.withEntityTag(target.getVersion(input, length).formatEntityTag("-indexed")),
                (startOffset, endOffset) -> {
                    input.setExpectedEndOffset(Math.max(0, endOffset - sidx.limit()));
                    return new SplicedFile(input, List.of(new Splice(headerLength, sidx, headerLength)), startOffset);
                });
    }

    /** Sends the header, and follows the file from the last key frame at or before {@code startSeconds}. */
    void followFromTime(HttpExchange exchange, RequestedPath target, LeaseFsInputStream input, double startSeconds)
            throws IOException {
        Mp4Index index = findStartIndex(target, input, startSeconds)
                .orElseThrow(
                        () -> new HttpStatusException(
                                HttpStatus.BAD_REQUEST_400,
                                "query parameter \"start\" requires a fragmented MP4 with default_base_moof and a flushed header"));
        if (!new RequestConditions(exchange).trySendNotModified(Validators.NONE)) {
            Mp4Start start = Mp4Start.findStart(index, startSeconds, input::read);
            ByteString headerEnd =
                    start.offset() == index.getHeaderLength() ? ByteString.EMPTY : index.getEmptiedMovie();
            var splices = new ArrayList<Splice>();
            splices.add(new Splice(
                    index.getHeaderLength() - headerEnd.size(), headerEnd.asReadOnlyByteBuffer(), start.offset()));
            start.trimmedBoxes()
                    .forEach((offset, box) ->
                            splices.add(new Splice(offset, box.asReadOnlyByteBuffer(), offset + box.size())));
            var content = new SplicedFile(input, splices, 0);
            followSender.sendLiveBytes(exchange, HttpStatus.OK_200, ContentTypes.MP4, Long.MAX_VALUE, input, content);
        }
    }

    private Optional<Mp4Index> findStartIndex(RequestedPath target, LeaseFsInputStream input, double seconds)
            throws IOException {
        Optional<Mp4Index> index;
        try {
            index = new StartSearch(indexer, target, input).findIndex(seconds);
        } catch (UnplayableFootageException | NotFoundException _) {
            // The open stream outlasts a rename of its file.
            index = Optional.empty();
        }
        return index.isPresent()
                ? index
                : indexer.findIndex(getContentKey(target, input), input.resolveLength(), input::read);
    }

    private Optional<Mp4Index> findInsertableIndex(RequestedPath target, LeaseFsInputStream input, long length)
            throws IOException {
        return indexer.findIndex(getContentKey(target, input), length, input::read)
                .filter(index -> !index.hasSamplesInHeader());
    }

    /** After a restore, a file id can have other bytes, so an index belongs to one writer epoch. */
    private static FileVersion getContentKey(RequestedPath target, LeaseFsInputStream input) {
        return target.getVersion(input, 0);
    }

    /** The index grows with the file and shifts every offset, so all requests of a player must name one length. */
    private static void redirectToIndexedForm(HttpExchange exchange, long length) throws IOException {
        exchange.setHeader("Location", "?" + ReadOptions.INDEXED + "=" + length);
        exchange.sendEmptyResponse(HttpStatus.TEMPORARY_REDIRECT_307);
    }

    /** {@code insertion} replaces the bytes of a file from {@code startOffset} up to {@code endOffset}. */
    private record Splice(long startOffset, ByteBuffer insertion, long endOffset) {}

    /** A file with {@code splices}, which are in ascending order and do not overlap. */
    private static final class SplicedFile implements HttpExchange.BodySource {
        private final LeaseFsInputStream input;
        private final List<Splice> splices;
        private long position;

        SplicedFile(LeaseFsInputStream input, List<Splice> splices, long position) {
            this.input = input;
            this.splices = splices;
            this.position = position;
        }

        @Override
        public int readBytes(ByteBuffer target) throws IOException {
            int byteCount = readAtPosition(target);
            position += Math.max(0, byteCount);
            return byteCount;
        }

        private int readAtPosition(ByteBuffer target) throws IOException {
            long fileOffset = position;
            for (Splice splice : splices) {
                long insertionOffset = fileOffset - splice.startOffset();
                if (insertionOffset < 0) {
                    return input.read(
                            fileOffset,
                            target.limit(target.position() + (int) Math.min(target.remaining(), -insertionOffset)));
                }
                ByteBuffer insertion = splice.insertion();
                if (insertionOffset < insertion.limit()) {
                    int byteCount = Math.min(target.remaining(), insertion.limit() - (int) insertionOffset);
                    target.put(insertion.slice((int) insertionOffset, byteCount));
                    return byteCount;
                }
                fileOffset = splice.endOffset() + insertionOffset - insertion.limit();
            }
            if (input.getPosition() != fileOffset) {
                input.seek(fileOffset);
            }
            return input.read(target);
        }
    }
}
