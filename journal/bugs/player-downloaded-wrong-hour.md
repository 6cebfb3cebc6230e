# The feed's page downloaded the wrong hour when daylight saving time ended

**Found by** an independent, model-run test of daily use. The marked time was 02:30 for the second time that night, and the clip was of the first.

**Cause.** The inputs hold local times, which were parsed as their first occurrence.

**Fix.** A local time means the occurrence with the UTC offset of the marked or present playback time, and the page labels the second one.
Choosing the nearer occurrence failed: a later test typed a range whose two ends then fell into different hours.

**Cost.** None.

**Tests.** `PlayerPageTest.marksTheSecondOfTwoEqualLocalTimes` and `keepsBothEndsOfTypedRangeInOneOfTwoEqualHours`.
