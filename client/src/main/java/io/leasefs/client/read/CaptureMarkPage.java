package io.leasefs.client.read;

import io.leasefs.protocol.CaptureMark;
import java.util.List;

/** All capture marks from a requested offset up to {@code endOffset}, which is beyond that offset. */
public record CaptureMarkPage(List<CaptureMark> marks, long endOffset) {}
