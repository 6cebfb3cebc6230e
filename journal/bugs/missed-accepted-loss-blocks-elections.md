# A member that missed an accepted loss blocks elections

**Found by** an independent, model-run test of `accept-metadata-loss`. One member was down during the command, and the two others restarted
before it returned. All three ran, but none led until `override-vote-gate` ran on those two. No data was lost.

**Cause.** A member counts no answer of a peer that has `raft/lost-entries`, so that a [stale log](longer-stale-log-overwrote-newest-metadata.md) cannot
overwrite its own. Only a leader clears that marker.

**Open.** A member could count the answer if its own last term is an override's step above the peer's. But a newest directory has such a term too
if an earlier override lies among the lost entries. Telling the two apart needs the accepted loss in a file that the gate reads before the replay.
That was not built. `RolledBackMemberTest.electsAfterRestartWithMemberThatMissedTheAcceptedLoss` is expected to fail.
