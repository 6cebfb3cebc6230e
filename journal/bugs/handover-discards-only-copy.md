# A takeover discarded the only copy of frames

- **Found by:** A model-run audit, and an independent, model-run test of the clients. No release had the bug.
- **Symptom:** A standby or a drain skipped input that the other recorder was believed to have: 30 frames in a gap between
  two key frames, 100 frames of a still picture from another time, and a quarter of a second of audio in a plain takeover.
- **Cause:** The two recorders compared samples of their key frames, which say nothing about the bytes between them.
- **Fix:** The exchange is removed. The spool drops a byte only once the cluster has acknowledged it from this recorder.
  [recorder.md](../recorder.md) has the attempt to repair it.
- **Cost:** As in 0.2.0, the frames that both recorders received are stored twice, and a standby that joins MPEG-TS between
  key frames starts its first file there. `FrameLossTest` allows both again, for a takeover only.
- **Test:** `SpooledRecordCommandTest#drainStoresEveryFrameOfSpool`.
