# One member that could not write images stopped all edits

**Found by** an independent, model-run test of the metadata group, on real processes.

**Symptom.** A leader whose images failed refused every edit beside two healthy followers. A follower in that state had an unbounded log, and `transfer-leadership` to it stopped all edits.

**Cause.** The backlog of log without an image throttled only the leader's own entries, and played no part in handovers.

**Fix.** `AdmissionControl.hasStalledImages` makes a leader hand over, rules a member out as a successor, and delays its candidacy. A follower refuses entries with edits slightly beyond the
backlog at which a leader does, until it has stored an image.

**Cost.** Such a follower no longer counts toward the majority of a commit, so edits stop if another of three members is down too.

**Tests.** `StalledImageTest`.
