# A second receiver discarded audio that only it had

**Found by** a model's reading of the ingest servers' fixes, and then shown in the simulator.

**Symptom.** The writer lost 4 s of audio but no video, and no file had that audio.

**Cause.** The proof covered only video, because two muxers place a key frame between different audio frames, and pack other frames into a PES packet.

**Fix.** The audio is split at its sync words, or in Matroska at its blocks. With each key frame the writer reports its position in the audio and the sum of the hashes before it. `AudioMatcher` finds that position among the
standby's own frames, wherever its muxer has put them, and nothing after it is discarded. Three reports without progress start an upload. Reporting the hash of each frame would not fit a heartbeat for long groups of pictures.

**Cost.** Up to 1 MB per feed with two receivers. AAC that is encoded again never matches, so such a feed is stored twice. The proof starts at the first position that both have, so it omits up to the first group of pictures
of a new standby. It covers one audio stream.

**Tests.** `FailoverLossTest.storesAudioThatWriterLostWithoutItsVideo`, the seeded `StandbyProofTest.storesEveryAudioFrameThatEitherReceiverHad`, and `FrameSumTest`.
