# A chunked upload ignored quotas and the headroom

**Found by** an independent, model-run test of the promises. One upload at full speed stored 400 MiB under a quota of 16 MiB, or filled the cluster until a recording failed.

**Cause.** The client took every chunked upload for a named feed, so that an overload would not refuse a camera.

**Fix.** `WriterRole` separates the two: such an upload is exempt from overload, and otherwise judged by its pace. It continues only a feed whose path differs in numbers, because all users of a gateway share its client. A first version still filled the cluster: a stream that began slowly stayed a feed, one above 16 MiB/s was bulk only at the end of each second, and its rate had reserved 32 chunks. Now an input that gets ahead of the fastest feed is bulk, and reserves by no rate.

**Cost.** A live input above 16 MiB/s needs a feed name, also to keep reserves for an outage of the leader. A chunked upload that its link holds below that rate still counts as a recording, and one that ends before its pace is known is never refused.

**Tests.** `RecordingAdmissionTest.refusesOnlyWhatIsNoRecording`, `uploadDoesNotContinueFeedOfAnotherUser`, `PaceMeterTest`.
