# A takeover repeated frames if MP4 fragments did not start at key frames

**Found by** an independent, model-run test of clients.

**Symptom.** With `-frag_duration` alone, a clip had frames 0 to 251, and then 250 on.

**Cause.** Only the first frame of a fragment had a digest, and two muxers divide their fragments elsewhere. So times decided.

**Fix.** Key frames inside a fragment have digests too, and a clip's piece can end before one.

**Cost.** The search reads up to 8 MiB of such a fragment. A playlist names whole fragments, so it lacks the frames before that key frame in its fragment.

**Test.** `OverlappingFootageTest.joinsRecordersWhoseFragmentsDiffer`.
