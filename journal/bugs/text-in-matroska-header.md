# Text inside a Matroska header leaves the later files without tracks (open)

**Found by** a rerun of an independent, model-run test with `gst-launch-1.0`, where it showed in one of four runs, and then by inserting a status line before each element of the header.
Before the segment, no file played. Before its information or its tracks, only the first file with frames did. Before the first cluster, all frames played. `record` exited with 0.

**Cause,** by reading. After invalid bytes the parser resumes at a cluster, so the header that it repeats lacks the elements after the text.
Before status lines counted as invalid bytes, text just before the tracks suppressed the roll-overs in one case, whose single file played, and discarded the recording in another.

**Why it stays.** No fix was attempted. The search could also resume at the elements of a header, as it does for MP4. `gst-launch-1.0 -q` prints no text.

**Test.** `TextInMatroskaHeaderTest.laterFilesGetTheTracksAfterText`, an expected failure.
