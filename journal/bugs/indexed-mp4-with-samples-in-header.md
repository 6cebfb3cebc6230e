# `?indexed` corrupted an MP4 that has no `empty_moov`

**Found by** an independent, model-run test of the gateway: 475 of 500 frames decoded, and none with `?follow&start`.

**Cause.** Without `empty_moov`, the moov box lists the first samples by absolute offset. The inserted index shifted them.

**Fix.** `?indexed` sends such a file unchanged. `start` sends its header with empty sample tables, or the whole file if the time lies
within those samples. A first fix refused `start`, which would have narrowed the documented condition.

**Cost.** A browser starts such a file more slowly.

**Test.** `FollowTest.rewrittenMp4HasEveryFrameIfItsHeaderListsSamples` failed before.
