package io.leasefs.client.playback;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.media.splice.Transition;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureTime;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * Writes the pieces of a clip to a file with their capture times. A remuxer changes offsets, so each group of pictures passes through it
 * by itself, after its mark.
 */
final class ClipSaver {
    private final LeaseFsOutputStream output;
    private final PieceWriter writer;

    /** The last byte so far, or -1. It gets the mark with the end time if its piece ends there. */
    private int withheldByte = -1;

    private ClipSaver(LeaseFsOutputStream output) {
        this.output = output;
        writer = new PieceWriter(new WithholdingStream(), false);
    }

    /** No piece may be estimated. */
    static void savePieces(List<Piece> pieces, LeaseFsOutputStream output) throws IOException {
        var saver = new ClipSaver(output);
        long previousEndMillis = 0;
        for (Piece piece : pieces) {
            boolean isDiscontinuity = !piece.isContinuation()
                    || Math.abs(piece.start().timeMillis() - previousEndMillis) > Run.JOIN_TOLERANCE_MILLIS;
            saver.savePiece(piece, isDiscontinuity, isDiscontinuity ? 1 : previousEndMillis);
            previousEndMillis = piece.end().timeMillis();
        }
    }

    private void savePiece(Piece piece, boolean isDiscontinuity, long minMillis) throws IOException {
        Cut start = piece.start();
        var range = new MarkReader.FileRange(
                piece.run().file(), start.offset(), piece.end().offset());
        List<CaptureMark> keyMarks = MarkReader.readMarks(List.of(range)).get(0).stream()
                .filter(mark -> mark.time().isKeyFrame())
                .toList();
        boolean isKeyFrame = (!piece.isContinuation() && piece.run().reference() == null)
                || (!keyMarks.isEmpty() && keyMarks.get(0).offset() == start.offset());
        output.startPacket(new CaptureTime(
                1000 * Math.max(minMillis, start.timeMillis()),
                isKeyFrame,
                isDiscontinuity,
                false,
                isKeyFrame && start.hasLeadingFrames()));
        Transition transition = piece.transition();
        for (CaptureMark mark : keyMarks) {
            if (mark.offset() > start.offset()) {
                var end = new Cut(mark.offset(), mark.getEpochMillis());
                writer.writePiece(new Piece(piece.run(), start, end, transition), false);
                releaseByte();
                output.startPacket(new CaptureTime(
                        Math.max(1000 * minMillis, mark.time().epochMicros()),
                        true,
                        false,
                        false,
                        mark.time().precedesKeyFrame()));
                start = end;
                transition = Transition.CONTINUATION;
            }
        }
        writer.writePiece(new Piece(piece.run(), start, piece.end(), transition), false);
        long endMillis =
                Math.max(minMillis, Math.max(start.timeMillis(), piece.end().timeMillis()));
        if (withheldByte >= 0) {
            output.startPacket(new CaptureTime(1000 * endMillis, false, false));
        }
        releaseByte();
    }

    private void releaseByte() throws IOException {
        if (withheldByte >= 0) {
            output.write(withheldByte);
            withheldByte = -1;
        }
    }

    private final class WithholdingStream extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            releaseByte();
            withheldByte = value & 0xFF;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (length > 0) {
                releaseByte();
                output.write(bytes, offset, length - 1);
                withheldByte = bytes[offset + length - 1] & 0xFF;
            }
        }
    }
}
