# A file began with frames of the previous encoder

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** In one of eight restarts of `ffmpeg | record` without audio, the new MPEG-TS file began with two old frames,
  and ffprobe gave it a duration of 26 hours.
- **Cause:** One 4-bit continuity counter decided whether the new input continued the spooled stream. For the same reason,
  one lost packet made a continued stream look new.
- **Fix:** The first decoding time decides: a step back is another stream, and a step of up to 1 s is the same one. The
  counters decide the other cases.
- **Cost:** None.
- **Test:** `EncodedClipTest#tellsRestartedEncoderFromLostPacketsByTime` gives the restarted stream a matching counter.
