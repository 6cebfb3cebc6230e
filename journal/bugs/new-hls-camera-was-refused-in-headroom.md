# A new HLS camera lost its first segments in the headroom

**Found by** an independent, model-run test of full clusters. A camera without `?feed` that started while only the headroom was free got 507 for two segments.

**Cause.** The leader recognizes a camera when it replaces its manifest. Until then its segments equal those of a copy.

**Fix.** Uploaded segments in a directory without a recent manifest are admitted, and counted against a quarter of the headroom. The replacement of a manifest above them takes them out of that count.

**Cost.** Uploads of media files of up to 64 MiB can take that quarter, once per leader. After that, a new camera without `?feed` is refused as before, until the headroom is free again.

**Tests.** `RecordingAdmissionTest.keepsHeadroomForFirstSegmentsOfNewCamera` and `copiesOfSegmentsTakeAtMostAQuarterOfTheHeadroom`.
