# A restore appended bytes that an earlier restore had discarded

**Found by** an independent, model-run test of the operator's tools. All holders of an append were down during a restore that discarded it. The file got
another append, and a backup while it was open. After that backup's restore, it read as its own bytes followed by some of the discarded append.

**Cause.** The second append reserved chunk indexes of the first. Its close deleted the empty replicas, so none showed the pipeline's generation, and the
recovery took the sealed replicas of the earlier one.

**Fix.** The recovery takes the writer's generation from the epoch that the raise has kept.

**Cost.** None.

**Test.** `RestoreTest.reservedChunksDoNotTakeTheReplicasOfALostAppend`.
