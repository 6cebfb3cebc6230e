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
- Seed 651: a file was deleted permanently after the backup. The restored leader then sealed a replica that the deletion had missed, and cut the
  only copy of the next chunk's first bytes. `SourceRetention.maySeal` had two exceptions, for a writer's own seal and for earlier chunks. Both rested on
  "those bytes had three replicas when the seal was logged", which a lost log's deletion makes false. Scripted tests lost bytes through each, and in a third way:
  while the next chunk was still open in the backup. The rule now has no exception, and counts unsealed replicas that cover their chunk, so that no two
  chunks wait for each other. It costs one more report per replica after a hedge.

## A chunk that an accepted loss has cut

`accept-data-loss` can end a file inside a sealed chunk. Repair then made copies of the shorter extent under the same version, and an earlier backup
counted them as current: in a scripted test the status showed two missing chunks of three, and 1,000 of that chunk's 150,000 bytes existed.

| Option | Result |
|---|---|
| Report the extent of every sealed replica | Rejected: a slice would need each replica's index, which is a seek for each of 375,000 replicas per disk |
| Verify extents after a restore | Rejected for the same cost. Verifying only the open files misses a file that the lost log appended to |
| Copy the prefix to a new chunk before the close | Rejected: the command would need three servers with space, in an emergency |
| **A new version for the cut chunk** | Chosen. The old replicas serve reads and repair until three new ones exist. The old version stays in the file's version runs, so the image needs no new field |

The first attempt lost the kept prefix instead: after the restore the new copies were lost replicas, the missing chunk "covered" their bytes, and
`delete-unknown-replicas` removed them. A chunk without a holder now covers nothing. Copies that 0.3.0 made of a cut chunk keep the old version.

A deleted file could keep its lost replicas until the next sweep. Their visit moved them to the location table and sent one delete, which a silent server or a full window
dropped, and nothing queued the file. It showed only with the small limits, and then in a scripted test with a paused server.
