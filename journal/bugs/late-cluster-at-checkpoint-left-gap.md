# A late cluster at a spool's checkpoint left a false gap

**Found by** a model's reading, as a known issue of release 0.4.0.

**Symptom.** If an ingest server drained its spool from an MJPEG frame that had arrived over 100 ms late, the timeline had a gap there.

**Cause.** A cluster starts where the previous one ends, but the checkpoint kept that time only for a frame that had waited for the receiver. The new scan dated the cluster by its arrival.

**Fix.** The checkpoint also keeps the time of a late cluster or fragment. It keeps no other, because a standby that resumes from each checkpoint would drift with the camera's clock.

**Cost.** None.

**Test.** `CaptureTimerTest.continuesAtEndOfPreviousClusterInLaterScan`.
