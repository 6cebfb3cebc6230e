# `?follow` of a reopened file got 304

**Found by** an independent, model-run test of the gateway. After a resumable upload was suspended and resumed, a browser showed the
cached first part and did not follow.

**Cause.** Every opening of a file has the same entity tag, so that `If-Range` can resume it. `If-None-Match` matched that tag too.

**Fix.** An open file counts as modified, so its `?follow` never gets 304. It costs nothing.

**Test.** `FollowTest.followsReopenedFileDespiteCachedResponse` failed before.
