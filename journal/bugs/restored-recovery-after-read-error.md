# Two mistakes in the recovery of a restored file

Both were found by a model-run review of earlier fixes, and reproduced in the simulator.

| How it showed | Cause | Fix | Test in `RestoreTest` |
|---|---|---|---|
| The holders of a sealed chunk were out of file descriptors for some seconds. The file stayed in recovery for good, as if its data were missing | A server answered "absent" after a read error, and the leader took that as final | The answer names the read error, and the leader asks again every 3 s | `asksAgainForSealedReplicasAfterReadErrors` |
| After a second restore, the chunk list gave open chunks the generation of the first restore. A sealed replica with other bytes of that generation could have answered a read | The version was the file's epoch minus one | It is the last epoch of the restored log's generation | `listsOpenChunkWithItsWritersGenerationAfterSecondRestore` |

**Cost.** None.
