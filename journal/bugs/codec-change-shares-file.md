# MPEG-TS that changed its video codec or PID got no new file

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** After an encoder restarted on the same pipe with HEVC in place of H.264, or with the audio and video PIDs swapped, the new frames up to the
  next roll-over gave decoding errors. No byte was lost, and `record` said nothing.
- **Cause:** Only a change of the container required a split. A player selects its streams and decoders from the first tables of a file.
- **Fix:** `KeyFrameFinder` requires a split if a key frame's PID or codec differs from the previous key frame's, and the tables have
  [removed](removed-video-stream-blocks-roll-over.md) that stream. A dropout, a damaged table or a repeated one therefore starts no file.
- **Not covered:** A change of the other streams, such as the audio codec beside unchanged video, starts no file. Nor does a change within the last
  read of a stopping `record`, as for MP4 in `EncoderRestartDuringStopTest`.
- **Cost:** One more file for each such change. The old file ends with the new stream's packets before its first key frame.
- **Test:** `ProgramChangeTest#splitsAtFirstKeyFrameOfOtherStreams` and `requiresNoSplitIfVideoStreamStays`.
