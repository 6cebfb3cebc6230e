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
  format up to 256 MiB late. A loss of exactly whole fragments or blocks at the end of the spool is not noticed, so the frames
  up to the next key frame can lack their references.
- **Test:** `ContinuationCheckTest`. Its expected failures `resumesAtKeyFrameAfterLossOfWholeFragment` and
  `resumesAtKeyFrameAfterLossOfWholeCluster` show the unnoticed loss. It takes a power loss that undoes the checksums too: with
  only the data file cut at the same offsets, the recording resumes at a key frame.
