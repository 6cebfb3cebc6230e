package io.leasefs.media.scan;

/** A result of a scan. */
public sealed interface ScanEvent permits Span, EntryPoint, Replacement, Problem {}
