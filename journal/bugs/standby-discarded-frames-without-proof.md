# A second receiver discarded frames that only it had

**Found by** an independent, model-run test of the ingest servers.

**Symptom.** With two receivers, a writer that was cut off from an SRT camera for 2 s lost 22 frames. A new standby of a flapping camera discarded 2 s.

**Cause.** One equal key frame, and an unchanged connection of the writer, counted as proof of all earlier frames.

**Fix.** Both receivers sum the hashes of their video frames, and the standby discards only between key frames over which the sums grow equally. It uploads any other range, and then
continues with the same connection. Replacing it instead, as before, would never end for HLS, whose first segments precede any report. The first version began the proof at the
second key frame after an upload, and the seeded test found the one frame that this lost.

**Cost.** Feeds with two receivers read and hash their video once more. A hole in either input, or a writer of release 0.4, stores frames twice. Audio is not compared.

**Tests.** `StandbyProofTest`, `FrameSumTest`, and the fault `DROP_FRAMES` of the ingest simulation.
