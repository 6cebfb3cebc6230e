# The leader misjudged which servers have space

Found by independent, model-run tests of the operator's tools and of the core, and by a review of the rules that delete.

- With 48 MiB free on each of two disks, flushes hung for 60 s without an alert. The leader compared the sum over the disks with the chunk size.
- `cluster_full` was raised for a server whose only disk was offline, and was not raised while only a decommissioned server had room.
- By reading, a short outage of the disks with the free space purged the trash.

**Fix.** A heartbeat has the free space of the emptiest disk, and that decides. The alerts count the servers that placement could use. The trash is not
purged for space during the first 20 s of a disk's outage.

**Cost.** One field in the heartbeat. Writers of a full cluster wait up to 20 s longer for the trash after a disk fails.

**Test.** `ClusterHealthTest`: `clusterIsFullIf…` and `flushWaitsThroughShortOutageOfAServersOnlyDisk`; `ClusterSpaceTest`.
