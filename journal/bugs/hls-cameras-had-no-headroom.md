# HLS cameras had no headroom

**Found by** an independent, model-run test of a full cluster. `put` left 1 MiB, and no further segment was stored.

**Cause.** The headroom began with a chunk server's report of a feed's rate, and segments are bursts without one.

**Fix.** The leader also counts an allocation of a named feed, and the replacement of a manifest. It admits the segments beside such a manifest. A gateway cannot, since each upload may reach another one. A new leader admits every segment for 30 s.

**Cost.** A camera that starts in a full cluster loses its sized segments until its second manifest. A transcoder that writes HLS at full speed counts as a camera.

**Tests.** `RecordingAdmissionTest.keepsHeadroomForSegmentsOfLiveManifest`.
