# `?indexed` corrupted an MP4 that has no `empty_moov`

**Found by** an independent, model-run test of the gateway: 475 of 500 frames decoded, and none with `?follow&start`.

**Cause.** Without `empty_moov`, the moov box lists the first samples by absolute offset. The inserted index shifted them.

**Fix.** A file whose moov box lists chunk offsets is not indexed. `?indexed` sends it unchanged, and `start` gets status 400.

**Cost.** A browser starts such a file more slowly.

**Test.** `Mp4IndexerTest.refusesFileWhoseMovieBoxListsSamples` failed before.
