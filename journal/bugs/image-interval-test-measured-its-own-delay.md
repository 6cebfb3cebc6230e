# The test of the interval between images depended on the machine's speed

**Found by** a full CI run on a busy machine: `ImageLifecycleTest.writesImagesLessOftenAsTheyGrow` counted 20 entries, and expected more.

**Cause.** It counted the entries that were acknowledged until it noticed two more images. Since the threshold fell to a 24th of the image, its 160 entries
guaranteed only 14. The others were those that a fast machine commits between two checks of the scheduler.

**Fix.** The state machine records how many entries each image covers. With 600 entries, each single interval must exceed 20, where two together had to.
The entries arrive slowly, so that the scheduler's delay cannot supply them.

**Cost.** The test takes a few seconds longer.

**Test.** That test. It fails if `LogLimits.scaleToImage` ignores the image's size.
