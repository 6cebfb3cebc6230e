# Damage at the end of the spool made all later footage unplayable

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** After one damaged byte behind the spool's last key frame, a restart on the same pipe wrote all later MP4 or
  Matroska input to a file without a header. After damage in the last page, or a power loss that cut the spool, it appended the
  input to the cut fragment, at which ffmpeg stops. It did the same with text or any other input. The exit status was 0.
- **Cause:** The header was kept only for an entry point that the spool already had. A damaged remainder, and a live segment
  beyond a cut, were dropped with theirs. Any bytes but a new header counted as the continuation of MP4 or Matroska.
- **Fix:** `SegmentRestorer` keeps the header in a remainder. `ContinuationCheck` holds the input after a restart until it has
  headers at the predicted offsets, reaches a key frame of the same stream, or proves to be another stream. The index has the
  undecided offset, so that another restart repeats the check.
- **Cost:** Two new fields in the index. After a restart of MP4 or Matroska, text is flushed 2 s late, and other data without a
  format up to 256 MiB late.
- **Whole fragments:** A power loss that undoes the checksums too can remove exactly whole fragments, so that the sizes still match. An MP4 fragment that
  skips both a sequence number and decoding time now counts as a gap. Either alone occurs in intact streams.
- **Still open:** The same loss of whole Matroska clusters or blocks, after which the frames up to the next key frame can lack their references.
  Matroska has no counter, and a camera with a variable frame rate gives the same jump of the timestamps. Taking it for a gap would discard intact
  frames after an ordinary restart. MP4 without `tfdt` boxes is not checked either. `record` keeps those frames, and warns if Matroska's
  timestamps skip a frame at a restart (`warnsAboutLossOfWholeCluster`).
- **Test:** `ContinuationCheckTest`. `resumesAtKeyFrameAfterLossOfWholeCluster` is an expected failure.
