package io.leasefs.recorder.split;

import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Span;
import io.leasefs.recorder.split.FilePlanner.Content;

/** The rules that say which kind of file gets a span of the input. docs/guides/recording.md has them as a table. */
final class SpanRouter {
    /** The search for a container is six times slower than a copy, so a single file's search ends here. */
    private static final int MAX_PREFIX_BYTES = 16 << 20;

    private SpanRouter() {}

    /** @param hasContainer whether the input since the last gap has had a byte of a container */
    static Content selectContent(SplitSettings settings, Span.Kind kind, boolean hasContainer) {
        FileNames names = settings.names();
        return switch (kind) {
            case HEADER, UNIT -> Content.MEDIA;
            case RAW ->
                names.isSeries() && names.hasMediaExtension() && settings.format() != InputFormat.RAW
                        ? Content.UNPARSED
                        : Content.PLAIN;
            case FOREIGN -> acceptsAnyData(settings, hasContainer) ? Content.PLAIN : Content.UNPARSED;
            case PARTIAL, UNDECODABLE -> Content.UNPARSED;
        };
    }

    /**
     * Returns whether a span shows that the input is data such as an archive, whose members must not be parsed.
     *
     * @param prefixBytes the length of the input before the span, since the start of the scan or the last gap
     */
    static boolean startsRawData(SplitSettings settings, Span.Kind kind, boolean hasContainer, long prefixBytes) {
        return kind == Span.Kind.FOREIGN
                && acceptsAnyData(settings, hasContainer)
                && (settings.isDataExpected() || (prefixBytes > MAX_PREFIX_BYTES && !settings.isStandby()));
    }

    /** Returns whether {@code problem} affects the files, which is not so for data that is stored whole and unchanged. */
    static boolean isRelevant(SplitSettings settings, Problem problem, boolean hasContainer) {
        if (settings.isVerbatim() && !settings.isStandby()) {
            return switch (problem.kind()) {
                case UNPLAYABLE_VIDEO, UNIDENTIFIED_STREAM -> true;
                default -> settings.format() != InputFormat.AUTO;
            };
        }
        return problem.kind() != Problem.Kind.UNSUPPORTED_FORMAT || !acceptsAnyData(settings, hasContainer);
    }

    /** A recording that does not roll over need not be cut, so it can hold data of any format. */
    static boolean acceptsAnyData(SplitSettings settings, boolean hasContainer) {
        return !settings.names().isSeries() && settings.format() == InputFormat.AUTO && !hasContainer;
    }
}
