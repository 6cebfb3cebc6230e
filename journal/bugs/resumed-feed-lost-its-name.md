# A resumed feed lost its name, and was refused

**Found by** an independent, model-run test of a full cluster. After a tus resume, a backlog of 30 MiB got 507.

**Cause.** The client took the name only from a creation.

**Fix.** A resume, an append and a takeover state their `WriterRole`. The leader also admits a file that has joined a named feed, which only quotas did.

**Cost.** None. A feed without a name is measured anew by another client, and is bulk while it catches up there.

**Tests.** `RecordingAdmissionTest.namedFeedCatchesUpAfterTakeover`.
