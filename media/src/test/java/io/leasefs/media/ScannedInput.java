package io.leasefs.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.scan.ScanEvent;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.Span;
import io.leasefs.media.scan.Span.Kind;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** A {@link MediaScanner} with its input and its events. It asserts the order that the events promise. */
public final class ScannedInput {
    public final MediaScanner scanner;
    public final List<Span> spans = new ArrayList<>();
    public final List<EntryPoint> entryPoints = new ArrayList<>();
    public final List<Replacement> replacements = new ArrayList<>();
    public final List<Problem> problems = new ArrayList<>();

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final long startOffset;
    private long classifiedOffset;

    /** The start of the current run of header and unit spans, or -1. */
    private long runOffset;

    private long replacedEndOffset;

    public ScannedInput() {
        this(InputFormat.AUTO, ScanPosition.createStart(0));
    }

    public ScannedInput(InputFormat format, ScanPosition position) {
        startOffset = position.offset();
        classifiedOffset = startOffset;
        runOffset = position.state() == ScanPosition.State.IN_FILE ? startOffset : -1;
        scanner = new MediaScanner(format, position, this::addEvent);
    }

    /** Scans {@code parts} up to the end of the input. */
    public static ScannedInput scanAll(byte[]... parts) {
        return new ScannedInput().scanBytes(parts).endInput();
    }

    @CanIgnoreReturnValue
    public ScannedInput scanBytes(byte[]... parts) {
        for (byte[] part : parts) {
            bytes.writeBytes(part);
            scanner.scanBytes(ByteBuffer.wrap(part));
        }
        return this;
    }

    @CanIgnoreReturnValue
    public ScannedInput scanInPieces(byte[] input, int pieceBytes) {
        for (int index = 0; index < input.length; index += pieceBytes) {
            scanBytes(Arrays.copyOfRange(input, index, Math.min(input.length, index + pieceBytes)));
        }
        return this;
    }

    /** Ends the input, and asserts that all of it is classified. */
    @CanIgnoreReturnValue
    public ScannedInput endInput() {
        scanner.endInput(false);
        assertThat(classifiedOffset).isEqualTo(startOffset + bytes.size()).isEqualTo(scanner.getClassifiedOffset());
        return this;
    }

    /** Returns the spans, with adjacent raw or foreign ones merged. */
    public List<Span> getMergedSpans() {
        return mergeSpans(kind -> kind == Kind.RAW || kind == Kind.FOREIGN);
    }

    /** Returns the spans, with all adjacent ones of one kind merged. */
    public List<Span> getRuns() {
        return mergeSpans(_ -> true);
    }

    public List<Kind> getRunKinds() {
        return getRuns().stream().map(Span::kind).toList();
    }

    public List<Long> getRequiredOffsets() {
        return entryPoints.stream()
                .filter(EntryPoint::isRequired)
                .map(EntryPoint::offset)
                .toList();
    }

    public void assertSameEvents(ScannedInput other) {
        assertThat(getMergedSpans()).isEqualTo(other.getMergedSpans());
        assertThat(entryPoints).isEqualTo(other.entryPoints);
        assertThat(replacements).isEqualTo(other.replacements);
        assertThat(problems).isEqualTo(other.problems);
    }

    /** Returns the playable files that result from a split at every entry point. */
    public List<byte[]> splitAtEntryPoints() {
        return splitInput(_ -> true);
    }

    /** Returns the playable files that result from a split at the required entry points and at the selected ones. */
    public List<byte[]> splitInput(Predicate<EntryPoint> isSelected) {
        List<EntryPoint> starts = entryPoints.stream()
                .filter(isSelected.or(EntryPoint::isRequired))
                .toList();
        var files = new ArrayList<byte[]>();
        for (int index = 0; index < starts.size(); index++) {
            EntryPoint start = starts.get(index);
            byte[] input = bytes.toByteArray();
            replacements.stream()
                    .filter(replacement ->
                            !replacement.isOnlyAfterSplit() || !start.header().isEmpty())
                    .forEach(replacement -> applyReplacement(replacement, input));
            long endOffset = spans.stream()
                    .filter(span ->
                            span.startOffset() >= start.offset() && span.kind().isUnparsed())
                    .mapToLong(Span::startOffset)
                    .findFirst()
                    .orElse(classifiedOffset);
            if (index + 1 < starts.size()) {
                EntryPoint next = starts.get(index + 1);
                endOffset = Math.min(endOffset, next.previousEndOffset());
                if (next.previousEndReplacement() != null) {
                    applyReplacement(next.previousEndReplacement(), input);
                }
            }
            files.add(start.header()
                    .concat(ByteString.copyFrom(
                            input, (int) (start.offset() - startOffset), (int) (endOffset - start.offset())))
                    .toByteArray());
        }
        return files;
    }

    private void applyReplacement(Replacement replacement, byte[] input) {
        replacement.bytes().copyTo(input, (int) (replacement.offset() - startOffset));
    }

    private List<Span> mergeSpans(Predicate<Kind> isMerged) {
        var merged = new ArrayList<Span>();
        for (Span span : spans) {
            boolean extendsLast =
                    !merged.isEmpty() && merged.getLast().kind() == span.kind() && isMerged.test(span.kind());
            merged.add(extendsLast ? new Span(span.kind(), merged.removeLast().startOffset(), span.endOffset()) : span);
        }
        return merged;
    }

    private void addEvent(ScanEvent event) {
        switch (event) {
            case Span span -> addSpan(span);
            case EntryPoint entryPoint -> addEntryPoint(entryPoint);
            case Replacement replacement -> {
                assertThat(replacement.offset()).isGreaterThanOrEqualTo(classifiedOffset);
                replacedEndOffset = replacement.offset() + replacement.bytes().size();
                replacements.add(replacement);
            }
            case Problem problem -> problems.add(problem);
        }
    }

    private void addSpan(Span span) {
        assertThat(span.startOffset()).isEqualTo(classifiedOffset);
        assertThat(span.endOffset()).isBetween(classifiedOffset + 1, startOffset + bytes.size());
        assertThat(span.endOffset()).isGreaterThanOrEqualTo(replacedEndOffset);
        if (span.kind() == Kind.HEADER || span.kind() == Kind.UNIT) {
            assertThat(runOffset).as("the entry point before %s", span).isNotNegative();
        } else {
            assertThat(span.startOffset()).isGreaterThanOrEqualTo(replacedEndOffset);
            assertThat(entryPoints.isEmpty() || entryPoints.getLast().offset() < classifiedOffset)
                    .as("a unit follows the entry point before %s", span)
                    .isTrue();
            runOffset = -1;
        }
        classifiedOffset = span.endOffset();
        spans.add(span);
    }

    private void addEntryPoint(EntryPoint entryPoint) {
        assertThat(entryPoint.previousEndOffset()).isEqualTo(classifiedOffset);
        if (runOffset < 0) {
            assertThat(entryPoint.isRequired()).isTrue();
            runOffset = classifiedOffset;
        }
        assertThat(entryPoint.offset())
                .isBetween(
                        Math.max(
                                runOffset,
                                entryPoints.isEmpty()
                                        ? 0
                                        : entryPoints.getLast().offset() + 1),
                        classifiedOffset);
        entryPoints.add(entryPoint);
    }
}
