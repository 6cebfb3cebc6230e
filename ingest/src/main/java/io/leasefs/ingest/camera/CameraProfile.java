package io.leasefs.ingest.camera;

import io.leasefs.ingest.camera.CameraConnection.Tracks;

/** What earlier connections have shown about a camera, with which the next {@link CameraInput} starts. */
public record CameraProfile(RemuxOptions options, Tracks expectedTracks) {}
