# H.265 with intra refresh never rolls over

**Found by** a model's test of the classification of input.

**Cause.** x265 writes no key frame and no recovery point after its first frame.

**Attempt.** It repeats its parameter sets at the start of each refresh period, so those frames can be recognized. But a stream that was cut at three such frames did not decode:
ffmpeg 5.1 gave 450 frames, of which none equalled the original, and ffmpeg 9 gave no frame.

**Not fixed.** A roll-over would turn one long file that plays into many that do not. It needs an encoder that writes key frames.

**Test.** `UnknownFrameBoundaryTest.startsFileAtRefreshPeriodOfHevc` expects its failure.
