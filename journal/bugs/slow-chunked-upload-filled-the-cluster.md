# A chunked upload over a slow link could fill the cluster

**Found by** an independent, model-run test of the promises, on a loaded machine: an upload that ran at 12 MiB/s counted as a recording, and ended a real one.

**Cause.** The gateway is idle while it waits for the link, as it is while it waits for a camera.

**Fix.** An input that is no media container, and exceeds 1 MiB/s, is idle only in pauses of 10 ms or more, as between frames. A container is exempt, because an encoder may pace it evenly.
So a video file over a slow link still equals a camera. Every input that only its pace marks as a recording therefore leaves part of the headroom: half at 16 MiB/s, and less in proportion.
The fastest is refused first, and named feeds, Java writers and slower cameras go on.

**Cost.** An unnamed chunked camera of 100 Mbit/s ends with 37% of the headroom left, and one of 4 Mbit/s with 1.5%. `?feed` avoids that. The upload still fills the chunks that it has reserved for 120 s,
which can exceed the rest of the headroom in a cluster below about 1 TB. A quota does not end a video upload or a bursty one, because that would end cameras too.

**Tests.** `PaceMeterTest`, `RecordingAdmissionTest.fastUnnamedInputLeavesEndOfHeadroom`.
