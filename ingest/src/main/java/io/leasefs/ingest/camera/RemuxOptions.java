package io.leasefs.ingest.camera;

import io.leasefs.protocol.wire.IngestContainer;

/**
 * How a camera's frames are copied into a container.
 *
 * @param usesArrivalTimes whether the source has no timestamps, as MJPEG over HTTP
 * @param omitsAudio whether no container can carry the camera's audio
 */
public record RemuxOptions(IngestContainer container, boolean usesArrivalTimes, boolean omitsAudio) {}
