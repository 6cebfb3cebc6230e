# Clips omitted the group of pictures at the end of a camera's initial burst

**Found by** an independent, model-run test of FLV cameras whose announced audio sends nothing, so that their first 10 s arrive at once.

**Symptom.** In about half of the connections, the timeline had a gap of 2 s, and clips and playlists lacked a group that the file had.

**Cause.** The times of the burst were corrected after its last frame had started. That key frame's mark then got the uncorrected time, and the next flush's mark the corrected one. The step back started a run without a key frame.

**Fix.** The mark of a flush never precedes the previous mark.

**Cost.** None. Files that were stored with such a step keep the gap.

**Test.** `InitialBurstTest`.
