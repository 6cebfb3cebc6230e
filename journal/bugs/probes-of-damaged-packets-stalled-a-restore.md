# Damaged packets on one server delayed every recovery of a restore

**Found by** an independent, model-run test of [the fix for damaged sealed replicas](damaged-sealed-replica-blocked-a-restore.md), which caused it.
With 50 damaged replicas on one server, 100 files closed after 59 s instead of 4 s.

**Cause.** Each probe for the next intact packet asked for 1 MiB, and a read that fails tries every byte of its range as a packet's start.

**Fix.** A probe asks for one byte.

**Cost.** None.

**Test.** `SealedProgressTest`.
