# `?follow&start` ignored key frames inside fragments

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** With `-frag_duration 750000` and a key frame every 2 s, `start=21` and `start=end` sent the recording from 0 s.
- **Cause:** The index examined only the first sample of each fragment.
- **Fix:** It holds the time of each fragment's first key frame. If the selected fragment does not start with one, the response has its
  `moof` box without the video samples before the key frame, which cannot be decoded.
- **Cost:** 8 bytes of memory per track of a cached fragment, and two small reads for such a request.
- **Test:** `Mp4StartTimeTest`.
- **Unchanged:** The `sidx` box of `?indexed` offers only fragments that start with a key frame as seek targets.
