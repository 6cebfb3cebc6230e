package io.leasefs.chunkserver.store;

import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.wire.Progress;

/** The capture times of a replica, and the offsets that they cover. */
public record ReplicaMarks(Progress extent, CaptureMarks marks) {}
