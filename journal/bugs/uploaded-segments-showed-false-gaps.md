# Timelines showed gaps between uploaded HLS segments

**Found by** a model's reading, as a known issue of release 0.4.0.

**Symptom.** A camera that uploads each segment when it has ended had a timeline of gaps, and a clip of a time in a segment found no footage.

**Cause.** A gateway dated each frame by its arrival, and a segment arrives at once.

| Option | Why not |
|---|---|
| withhold the segment until its duration is known | megabytes for each of 2,500 uploads, and no flush meanwhile |
| correct the times in each request | three reads per segment, for 43,000 segments a day |
| **continue the previous segment** | chosen |

**Fix.** A gateway remembers the last frame of each series of uploads. If that upload was a burst, the next one starts where its timestamps continue it, and never after its arrival. A missing segment is a gap. A delay of over 2 s that does not fall is a pause, after which the times return to the arrivals.

**Cost.** A small record per series, for at most 20,000 of them.

**Test.** `UploadedSegmentsTest`, with seeded delays and losses.

**Still open.** A segment whose timestamps restart shows nothing of the time since its predecessor, so it keeps the time of its upload, as does the first one at each gateway. A pause with continuous timestamps shows two segments late.
