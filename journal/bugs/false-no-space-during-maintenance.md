# A short outage during a maintenance ended recordings with "no space"

Found by an independent, model-run test of the operator's tools. With one of four chunk servers in maintenance, another was down for 5 s. `record`
exited with a no-space error, on nearly empty disks.

**Cause.** The allocator counted the servers in maintenance as usable. If three were usable and no pipeline was possible, it inferred a lack of space,
which a writer takes as final after 2 s. A server whose disks were all offline, and a silent server beside a full one, led to the same answer.

**Fix.** The answer is `NO_SPACE` only if the return of no server would help. Otherwise it is `NOT_ENOUGH_SERVERS`, and the flush waits.
`too_few_chunk_servers` leaves out the servers in maintenance too.

**Cost.** If a silent server has the only free space, a flush fails after the flush timeout, not after 2 s.

**Test.** `ClusterHealthTest.flushWaitsThroughShortOutageDuringMaintenance`.
