# With intra refresh, the frames just after a roll-over do not play

- **Found by:** An independent, model-run test with stock clients: 105 of 500 frames over five roll-overs, if each file is played alone.
- **Cause:** Such a stream has no complete picture after its first. A decoder that starts at a recovery point needs a whole refresh period.
- **Open:** Every byte is stored. For each file to play alone, it would have to
  repeat the previous refresh period. That was not attempted.
- **Test:** `StreamSplitterTest#keepsEveryFrameOfIntraRefresh` is expected to fail.
