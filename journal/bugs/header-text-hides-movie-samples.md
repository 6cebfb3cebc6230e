# With text in an MP4 header, the frames that `moov` lists play in no file (open)

**Found by** an independent, model-run test of the recorder, with ffmpeg's `frag_keyframe` without `empty_moov` and a status line in the header. 25 of 150 frames did not play. Every byte is stored.

**Cause.** The split after header text is at the first `moof` box. The `mdat` box before it stays in the file with the text, which shifts the offsets in `stco`.

**No fix.** A split before that `mdat` box needs a copy of the whole `moov` box with rewritten chunk offsets, and the parser keeps only an emptied copy. That was not implemented. **Cost:** none.

**Test.** `TextBetweenElementsTest.playsSamplesOfMovieBoxAfterHeaderText`, an expected failure.
