# Salvage

A restore adopted the replicas of the lost log and decided their extents again, which lost the chunks that were added after the backup.
It now copies their bytes into new chunks, and changes no lost replica. [The design](../docs/design/restore.md) has the steps, and
[backup and restore](backup-and-restore.md) has the earlier design.

## Which lease wrote a replica

A sealed replica with packets of version 1 has only its version: the epoch of its lease, or that plus one after a recovery. A close under
epoch e, an append and a recovery leave e, e+1 and e+2. So do a lease, its recovery and an append.

| Rule | Result |
|---|---|
| A version joins the one before if that is a group's epoch | e+1 counted as a recovery and e+2 as a lease. 1,501,000 acknowledged bytes became three files, and 131,072 of them were named `-unflushed` |
| Chain all consecutive versions | Rejected without a run. A stale replica of e keeps bytes that the recovery cut, and e+2 has other bytes at those offsets |
| Split only at a flush point | Rejected without a run. A chunk can end at a flush point inside a lease |
| **Chain, unless e+1 starts before the end of the group's other bytes** | Chosen. That overlap proves a recovery, and without it no bytes conflict. The same case gives one file |

The cost is that a file can also get the appends that followed its close. A server that connects late can divide a group during a copy, so a
copy reads only the versions that its plan had for the range.

Packets of version 2 record their epoch, but the scan did not report it: the two changes were written at the same time, and the guess hid the omission.
Two restores in a row under load showed it. The copies of the first salvage have a new version, so the second one stored them again under `/salvaged`.
With the epoch they join their lease. Their chunk indexes are new, so they do not count as the lease's last chunk in the search for a damaged end.

## What the first 1,500 seeds found

- One salvage never ended, because the scan of a corrupt replica failed with "excludes offset" at every attempt. By the code, its bounds came from a
  rebuilt index, and its reads from the cached index of the shorter sealed extent. The scan now ends the intact extent there, and that seed passes.
- Open, seed 651: a file was deleted permanently after the backup. The restored leader then sealed one of its replicas at the logged end, and the
  discard check found the cut tail on fewer than three servers. `SourceRetention.maySeal` assumes that a writer's own seal cuts no needed byte,
  which is false once a lost log has deleted the next chunk.
