# Files of MPEG-4 part 2 in MPEG-TS lacked a header that the encoder sent once

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** With `ffmpeg -c:v mpeg4 -strict very` and `--segment-time 4s`, 4 of 5 files decoded no frame, without a warning.
- **Cause:** Parameter sets were repeated only for H.264 and HEVC, but the random access flag marks a key frame of any codec.
- **Fix:** The headers of MPEG-4 down to the video object layer count as parameter sets, and so do the sequence header and
  extensions of MPEG-2. They are kept per codec, so a file gets none of an earlier codec. The same holds for the
  sequence and entry point headers of VC-1, the sequence header of AVS, and the parameter sets of VVC. ffmpeg 5.1 encodes none of those three,
  so only synthetic start codes test them. EVC has no start codes, and its parameter sets are not repeated.
- **Cost:** One more packet at the start of such a file.
- **Test:** `TransportStreamTest#repeatsVideoObjectLayerHeaderOfMpeg4`, `repeatsSequenceHeaderOfMpeg2`, `repeatsHeadersOfOtherCodecs` and
  `repeatsNoParameterSetOfPreviousCodec`.
