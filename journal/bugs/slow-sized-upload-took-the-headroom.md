# A slow upload of known length took the headroom

**Found by** an independent, model-run test of a full cluster. One `PUT` at 5 MiB/s got 201, and a live recording failed.

**Cause.** The gateway flushes every upload each second, so one that its link limits was measured as a feed.

**Fix.** A file that appears only on close, and names no feed, is never a recording.

**Cost.** A camera that uploads whole clips needs `?feed` in a full cluster.

**Tests.** `RecordingAdmissionTest.refusesOnlyWhatIsNoRecording`.
