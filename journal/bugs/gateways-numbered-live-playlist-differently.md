# Gateways numbered a live playlist's segments differently

**Found by** independent, model-run tests of footage by time and of the assumptions about HLS.

**Symptom.** A viewer who changed gateways after a spool's upload repeated 75 frames. After a deletion, two gateways numbered one segment 44 and 23. After a day they estimated. The target duration went from 2 to 8 and back.

**Cause.** RFC 8216 lets a live playlist only append and drop segments, so it depends on what was stored at each reload. Each gateway had its own history.

| Option | Why not |
|---|---|
| numbers from time slots | numbers are consecutive, so each slot needs a segment |
| a count in the order of file ids | a deletion removes what it counts |
| the position in a redirect or a cookie | each player would have to keep it from reload to reload |
| a file or a log entry per playlist | a synchronous write for each segment and viewer |
| **a versioned state in the leader's memory** | chosen |

**Fix.** At each reload a gateway offers the leader its newest 4,096 segments, with a version, under a key that only nodes can derive. The leader keeps the first state of the highest version, and the other gateways adopt it. After a failover the longest history wins. The target duration is part of it, and never falls.

The seeded test then found that a spool's file counted as recorded after a later backward step of the clock in the open file, because steps are counted in the order of file ids. The playlist repeated it and stalled. A closed file with times that the live run has not reached again now precedes the step.

**Cost.** One more call to the leader per reload, with about 12 bytes per segment, and up to 32 MiB of its heap. A leader of release 0.4 ignores the state.

**Tests.** `LivePlaylistTest.numbersSegmentsEqually…`, `keepsTargetDurationAfterLongGroupHasLeftWindow`, `omitsLateFootageAfterClockStep`, and `numbersEachGroupOnceThroughRandomEvents` with restarts and late footage.

**Still open.**

- A new leader has no state until a gateway that knows the playlist reloads it. Another gateway counts anew meanwhile.
- The target duration still rises when a longer group of pictures arrives. The RFC forbids that, but also a segment above the target, and no new segment for 1.5 targets. A recorder's flush waits for the key frame, and an MP4 fragment cannot be divided, so smaller segments would still come too late. A constant of 10 s would put players that start three targets from the end 30 s behind. Neither was built.
- Once that feed has stopped, a clip has the spool's file after the step. Modification times do not settle their order, since a recovery can close a file after its successor.
