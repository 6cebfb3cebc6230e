# An MP4 with interleaved runs did not roll over

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** With `-frag_interleave 3 -frag_duration 750000` and `--segment-time 4s`, 18 s gave one file, and a warning that the input had no key frame.
- **Cause:** `Mp4FragmentSplit` refused a video track with more than one `trun` box.
- **Fix:** The first file's runs end before the key frame. The second file gets one run for each contiguous range of samples.
- **Test:** `Mp4FragmentSplitTest`.
- **Limit:** ffmpeg 5.1 flags a key frame as a non-sync sample if it starts a later run of such a fragment. The recorder reads only the
  flags, so it rolls over at the next flagged key frame. With `-frag_interleave 1`, nearly every frame starts a run.
