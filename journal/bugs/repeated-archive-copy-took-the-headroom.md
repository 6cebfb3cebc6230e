# A repeated copy of an HLS archive took the headroom

**Found by** an independent, model-run test of the definition of a recording. A copy of a finished stream replaced the manifest of an earlier attempt, and then filled the cluster until a recorder failed. Release 0.4.0 refused the copy at the headroom.

**Cause.** One replacement of a manifest made every media file below its directory a camera's segment for 10 minutes.

**Fix.** A camera replaces its manifest after each segment, so `RecordingClassifier` admits 32 segments per replacement, counted for the nearest manifest.

**Cost.** A camera that uploads sized segments and replaces its manifest more rarely needs `?feed`. A copy into a camera's own directory shares that camera's 32 segments, and a copy's first 32 segments may still use the headroom.

**Test.** `RecordingAdmissionTest.keepsHeadroomOnlyWhileManifestFollowsItsSegments`.
