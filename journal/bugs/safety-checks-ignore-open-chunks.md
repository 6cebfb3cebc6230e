# `wait-until-safe`, maintenance and "drained" ignored open chunks and offline disks

Found by independent, model-run tests of the operator's tools and of the deletion rules. After a recorder was killed, `wait-until-safe` allowed the
replacement of all three disks of its open chunk. A decommissioned server was shown as drained while its offline disk had a file's last replica.

**Cause.** The counts came from the repair queue and the location table, which have only sealed chunks. A server's replica count covers only its
online disks. `maintenance end` took a dead server for one that had returned.

**Fix.** `OpenChunkMonitor` adds the open chunks that have lacked a replica for 1 s to the under-replicated ones. `wait-until-safe` also waits for
stuck recoveries and for a running sweep. `maintenance start` scans the open and unsealed chunks too. `maintenance end` waits for dead servers, and for
offline disks while any chunk lacks a replica. A server with an offline disk is not drained.

**Cost.** The leader visits each open chunk twice a second, in paced steps. The commands wait in more cases. A domain with a dead server needs
`maintenance end --now` or `remove-server`.

**Test.** `ClusterHealthTest` and `RedundancyTest`.
