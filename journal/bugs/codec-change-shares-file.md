# MPEG-TS that changed its video codec or PID got no new file

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** After an encoder restarted on the same pipe with HEVC in place of H.264, or with the audio and video PIDs swapped, the new frames up to the
  next roll-over gave decoding errors. No byte was lost, and `record` said nothing.
- **Cause:** Only a change of the container required a split. A player selects its streams and decoders from the first tables of a file.
- **Fix:** `KeyFrameFinder` requires a split if a key frame's PID or codec differs from the previous key frame's, and the tables have
  [removed](removed-video-stream-blocks-roll-over.md) that stream. A dropout, a damaged table or a repeated one therefore starts no file.
- **A bug of that fix:** An independent, model-run test removed the video and let it return. It then landed in the audio-only file, where ffmpeg did not select it.
  Video that joins tables without any now starts a file too (`splitsWhereVideoJoinsAudio`). A further test showed a needless first file if audio came between the
  first PAT and the video's PMT, so the rule applies only once all tables have arrived (`requiresNoSplitIfAudioPrecedesTheFirstProgramMap`).
  A third showed that a program without a PMT then suspended the rule, so a repeated PMT also ends that wait, for good (`splitsWhereVideoJoinsAudioWhoseSecondProgramHasNoTable`).
  Video whose first PMT comes later than that counts as added.
- **Open:** A stream or program that joins unchanged video, or a change of the audio codec, starts no file (`splitsWhereAnotherStreamJoinsVideo`, an expected failure).
  No fix was attempted: the tables of several programs arrive one by one, so an addition looks like the start of a stream.
- **Cost:** One more file for each such change. The old file ends with the new stream's packets before its first key frame.
- **Test:** `ProgramChangeTest#splitsAtFirstKeyFrameOfOtherStreams` and `requiresNoSplitIfVideoStreamStays`.
