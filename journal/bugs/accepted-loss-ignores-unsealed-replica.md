# `accept-data-loss` ignores an unsealed replica while a sealed one's server hangs

**Found by** an independent, model-run test of restores. Two sealed replicas were damaged. One's server was paused and declared dead, and the other's
restarted. The file closed at 10,000 bytes, although a running server's unsealed replica had 20,000.

**Cause.** By reading, the restart begins a new sealed query. The recovery adds the unsealed replicas only once that query is complete, and it awaits
the dead server. The command does not wait for a dead server.

Reading the code gave five more ways to the same cut, and the simulator showed the first four:

- No sealed holder had answered, because the only one was dead or destroyed. The file closed at length 0.
- A silent sealed holder outside the pipeline was no longer awaited once the recovery had turned to the pipeline.
- A late "absent" for the pipeline's fence counted as the answer to a new sealed query of the same version.
- The only sealed replica was not asked again after its disk had been offline. The first version of this fix had that defect.
- The command decided from the queries of the last step, although a report could have arrived since.

**Fix.** The recovery asks the pipeline once the responsive sealed holders have answered, and goes on awaiting the others. A fence result repeats the
command's pipeline id. The command updates the queries before it decides.

**Cost.** A fence result has one more field. A late answer of a chunk server of 0.2.0 can still go to the wrong query.

**Tests.** `RestoreTest.acceptedLossCountsUnsealedReplicaBesideHungSealedHolder`, `acceptedLossCountsUnsealedReplicasIfTheOnlySealedHolderFails`,
`acceptedLossWaitsForSilentSealedHolderOutsideThePipeline`, `acceptedLossCountsSealedReplicaOnADiskThatHasReturned` and `lateAnswerAboutThePipelineDoesNotReplaceASealedOne`.
