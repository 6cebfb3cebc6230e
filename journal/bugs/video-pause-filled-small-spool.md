# A pause of the video ended a recorder with a small spool

Found by an independent, model-run test of the changes to MPEG-TS: with `--spool-size 16MiB`, 24 MiB of null packets after a frame that fills its last
packet made `record` exit with 1.

**Cause.** Since [a pause alone ends no frame](short-pause-tore-a-frame.md), the next boundary was 32 MiB away, and the spool was full before it.

**Fix.** A spool that is full without a boundary forces one, as a tus request that cannot advance does. `record` exits only if there is still none.

**Cost.** If the frame continues after such a pause, a cut in the pause tears it.

**Test.** `StreamSplitterTest.continuesIfPauseAfterFullPacketFillsSpool`.
