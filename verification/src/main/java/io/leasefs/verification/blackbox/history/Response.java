package io.leasefs.verification.blackbox.history;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * What a client got back. Unused fields are empty, false or 0.
 *
 * @param error the names of the possible error codes, separated by {@code |}, if {@code REJECTED}, otherwise a description
 * @param length the file length that the operation observed
 * @param open whether the file was open for writing
 * @param endMark the file's {@code end_unproven}
 * @param entries the inodes that a namespace operation observed or created
 * @param segments the content that a read observed, from offset 0
 */
public record Response(
        Outcome outcome,
        String error,
        long length,
        boolean open,
        EndMark endMark,
        List<Entry> entries,
        List<Segment> segments) {
    public static final Response OK = ofLength(0, false);

    /** How an operation ended. */
    public enum Outcome {
        OK,
        /** A definite error that describes the state of the file system, such as NOT_FOUND. */
        REJECTED,
        /** A namespace operation failed with an error that rules out an effect, such as TIMEOUT. */
        NO_EFFECT,
        /** Any other error. The operation may take effect at any time after its invocation. */
        UNKNOWN,
        /** The client received bytes or a length that no writer produced. */
        CORRUPT
    }

    /** The value of {@code end_unproven}, which only some interfaces report. */
    public enum EndMark {
        UNREPORTED,
        PROVEN,
        UNPROVEN
    }

    /** An inode, with its path below the scope. */
    public record Entry(String path, boolean directory, long inodeId) {
        /** The {@code inodeId} from an interface that reports none. */
        public static final long UNREPORTED_ID = -1;
    }

    /** A maximal range {@code [start, end)} of bytes from one writer. */
    public record Segment(long writerId, long start, long end) {}

    public boolean isRejectedWith(String errorCode) {
        return outcome == Outcome.REJECTED
                && Splitter.on('|').splitToList(error).contains(errorCode);
    }

    public Response withEndUnproven(boolean isEndUnproven) {
        return new Response(
                outcome, error, length, open, isEndUnproven ? EndMark.UNPROVEN : EndMark.PROVEN, entries, segments);
    }

    public static Response ofLength(long length, boolean open) {
        return new Response(Outcome.OK, "", length, open, EndMark.UNREPORTED, List.of(), List.of());
    }

    public static Response ofEntries(List<Entry> entries) {
        return new Response(Outcome.OK, "", 0, false, EndMark.UNREPORTED, List.copyOf(entries), List.of());
    }

    public static Response ofSegments(List<Segment> segments) {
        long length = segments.isEmpty() ? 0 : segments.getLast().end();
        return new Response(Outcome.OK, "", length, false, EndMark.UNREPORTED, List.of(), List.copyOf(segments));
    }

    public static Response ofError(Outcome outcome, String error) {
        return new Response(outcome, error, 0, false, EndMark.UNREPORTED, List.of(), List.of());
    }
}
