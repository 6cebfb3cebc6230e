# With intra refresh, ffmpeg decodes the start of some files wrongly

**Found by** an independent, model-run test of the recorder, which suspected the constant bit rate of its clip. It repeats on real processes: with `keyint=40` and a roll-over every second,
99 of 350 frames in MPEG-TS and 138 in Matroska decoded correctly in no file. `record` gave no warning. No byte is lost.

**Cause.** The bit rate does not matter, and neither does the recorder's cut. ffmpeg 5.1.9 decodes one refresh period wrongly if its input starts at a recovery point whose `frame_num` is 0.
Without B-frames, x264 counts that field modulo 16. By inference, the decoder makes up a reference picture only for a gap in `frame_num`. No other decoder was tried.

This clip was cut at each recovery point, without LeaseFS, and each part was compared with the whole by `-f framemd5`:

    ffmpeg -f lavfi -i testsrc2=size=160x120:rate=25 -t 18 -c:v libx264 -preset ultrafast -b:v 3M -minrate 3M -maxrate 3M -bufsize 300k \
        -x264-params nal-hrd=cbr:keyint=KEYINT:scenecut=0:intra-refresh=1 -f mpegts clip.ts

| `KEYINT` | Cuts with wrong frames |
|---|---|
| 25, 50 | only that at frame 400 |
| 32 | all that are followed by a complete refresh |
| 40 (14 s) | those at frames 80, 160, 240 and 320, also with a constant quality and with the preset `veryfast` |
| 41 | none of the 10 |

**Not fixed here.** [The overlap](intra-refresh-at-roll-over.md) could span two refresh periods at such a point. Skipping the point would leave no entry point with `keyint=32`.

**Test.** `OverlappingFilesTest#playsEveryFrameOfIntraRefreshAtFrameNumberZero` is an expected failure, beside its control.
