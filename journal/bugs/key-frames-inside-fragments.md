# MP4 with key frames inside its fragments never rolled over

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** With `-frag_duration` alone there was one file in place of seven. After a kill, the next file repeated
  everything, or had no `moov` box.
- **Cause:** Only a fragment that starts with a key frame was an entry point, and only an entry point supplied a header.
- **Fix:** `Mp4FragmentSplit` gives both files the fragment's `mdat` box, each with a `moof` box for its own frames. A
  checkpoint that is no entry point takes its header from the parser. `record` says so if a file is due and no key frame
  comes.
- **Cost:** One fragment's bytes are stored twice per roll-over. After a kill, the next file repeats less than one fragment.
- **Test:** `StreamSplitterTest#rollsOverAtKeyFramesInsideFragments`,
  `repeatsLessThanOneFragmentPerCrashIfKeyFramesAreInsideFragments` and `keepsHeaderOfStreamWithoutSecondKeyFrame`.

**Still open.** After a crash, the next file repeats the frames from the last key frame to the end of its fragment: 61 of 1,500 frames
over six kills and two stops in one load. Every flush point of such a stream lies inside a group of pictures, a recovery can end the file at
any of them, and a visible `moof` box cannot change. A fix would have to rewrite every fragment with a key frame as two, which moves
samples, whereas the spool only replaces bytes in place. That was not attempted. The next file cannot omit the frames, because the later ones refer to them.
Hiding them with an edit list was tried on a remuxed clip: ffmpeg 5.1 skips the 15 hidden frames of a plain MP4, but decodes all 100 of a fragmented one.
`StreamSplitterTest#repeatsNoFrameAfterCrashIfKeyFramesAreInsideFragments` shows it.
