# A member that missed an accepted loss blocked elections

**Found by** an independent, model-run test of `accept-metadata-loss`. One member was down during the command, and the two others restarted
before it returned. All three ran, but none led until `override-vote-gate` ran on those two. No data was lost.

**Cause.** A member counts no answer of a peer that has `raft/lost-entries`, so that a [stale log](longer-stale-log-overwrote-newest-metadata.md) cannot
overwrite its own. Only a leader clears that marker.

**Fix.** The marker holds the generation that accepting the loss reaches, which is above all that the chunk servers had shown. A member whose image has that
generation continues the marked log, and counts its answer. A term would not do: a newest directory has a much later term too, if an override lies among the lost entries.

**Cost.** Two wire fields, and 8 bytes in the marker, which earlier releases do not read.

**Two windows, found by reading.** The wait remained if the others stopped before their images were written, or if the member stopped before the loss was logged, so that its marker had no
generation. Now a member keeps its marker until its image has the leader's generation, which costs one more wire field. The leader announces the generation as soon as it has confirmed the loss.

**Limit.** The rule trusts the generation as all ids do: a lost generation that no connected chunk server has seen is issued again.

**Tests.** `RolledBackMemberTest.electsAfterRestartWithMemberThatMissedTheAcceptedLoss`, and `ignoresMemberWhoseLossIsNotTheAcceptedOne` for the other side. For the windows,
`electsIfTheOthersRestartBeforeTheirImagesHoldTheAcceptedLoss` and `ReissuedIdTest.announcesGenerationAfterLossBeforeItIsLogged`.
