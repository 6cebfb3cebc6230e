# A takeover repeated frames if MP4 fragments did not start at key frames

**Found by** an independent, model-run test of clients.

**Symptom.** With `-frag_duration` alone, a clip had frames 0 to 251, and then 250 on.

**Cause.** Only the first frame of a fragment had a digest, and two muxers divide their fragments elsewhere. So times decided.

**Fix.** Key frames inside a fragment have digests too, and a clip's piece can end before one. A playlist at first lacked the frames before that key frame in its fragment. It now names that fragment with `?fragment=`, and the gateway lowers the sample counts of its `moof` box. Without a byte range on that one segment, ffmpeg 5.1 hung for a minute and failed.

**Cost.** The search reads up to 8 MiB of such a fragment. A gateway of release 0.4 cannot serve the cut fragment.

**Tests.** `OverlappingFootageTest.joinsRecordersWhoseFragmentsDiffer`, `listsAllFramesOfRecordersWhoseFragmentsDiffer`, and `PlaybackHttpTest.playsEachFrameOnceWhereRecorderTakesOverInsideFragment`.
