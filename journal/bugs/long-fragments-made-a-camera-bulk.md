# Long fragments made a camera a bulk stream

**Found by** an independent, model-run test of the definition of a recording. A camera of 32 Mbit/s uploaded fragmented MP4 with a key frame every 5 s and no `?feed`. A full quota ended it after 80 of 200 MB. Release 0.4.0 stored all of it, because it exempted every chunked upload.

**Cause.** A muxer emits each fragment as one burst. `PaceMeter` took any period with over 16 MiB for bulk, however long the period was, so this feed of 4 MiB/s never got a rate.

**Fix.** A period may hold 16 MiB for each second of the previous paced period, in which the source made those bytes.

**Cost.** After a pause, a bulk stream counts as unmeasured for up to one more period. A batch writer whose flushed bursts average below 16 MiB/s is a recording.

**Tests.** `PaceMeterTest.measuresFeedWhoseBurstsExceedOneSecondOfTheMaximumRate`, `takesStreamAboveTheFeedRateForBulkAfterInitialPause`, `takesBurstsAboveTheFeedRateForBulk`.
