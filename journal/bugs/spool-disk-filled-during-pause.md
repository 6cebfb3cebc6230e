# A spool's disk that filled during a pause of the input stopped `record`

**Found by** an independent, model-run test of the recorder. The spool kept 50 MB of acknowledged video since its only key frame, and another program took the rest of the disk.

**Cause.** Whether the key frame could be released was decided at each flush, from the free space of that moment. Without space there was no further flush.

**Fix.** Each flush more than one data file after its key frame has a fallback checkpoint, and the free space is compared at the release.

**Test.** `SmallSpoolDiskTest.releasesKeyFrameIfTheDiskFillsDuringAPause`.
