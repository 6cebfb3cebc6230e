# Backup and restore

## Problem

A restore must reuse no file id and delete no newer replica. The generation and `accept-metadata-loss` existed, and the
first guess was that a backup only needed a way to copy an image. Following each kind of file through that path in the
code showed otherwise.

| Case | What would have happened | Fix |
|---|---|---|
| A client creates a file before any chunk server has connected | It gets a lost file's id, and deleting it deletes that file's replicas | A backup carries `needs_generation`; its leader waits for the registered chunk servers |
| The same backup is restored twice | Raising the generation offline would choose the same one twice | It is chosen above what the chunk servers have seen |
| A recording was open at the backup, as all live ones are | Its chunks are sealed or deleted by now, so every fence answers "absent". 9,000 files wait for `accept-data-loss`, and lose bytes flushed before the backup | Recovery adopts the sealed replicas at their own version, and takes a chunk that nobody has as empty |
| Recovery cuts off a fenced replica | The fence gave it the new generation, so it is deleted as stale | These fences use the last version of the previous generation |
| A file was in recovery at the backup | Its epoch stayed in the old generation, with the same result | The raise restarts every recovery |
| A `put` was unfinished | Revoking its lease deletes it, though it was published later | It is linked under `/unpublished-GENERATION` |
| A file is appended to after both the backup and the restore | The chunk index is used twice, and on three servers the append fails | `SkipChunks` |
| A file left the trash or a retention directory after the backup | It expires | Expiry is suspended until `resume-expiry` |
| A token was revoked after the backup | It works again, until an operator remembers the revocation | All tokens but the root token are suspended until `token resume`. Deleting them would need 9,000 new ones distributed |
| The same after a start from old directories, as an independent check found | A revoked admin token could run `accept-metadata-loss` | A leader that does not serve takes commands only from the root token |
| More than 2 M newer replicas, which is 80 minutes at 9 GB/s | Those of open chunks are not tracked, and count as deleted | They are tracked beyond the limit. No test reaches that size |

`BackupRestoreTest` restores an older backup, uses the cluster, restores a newer one and reads every byte. Removing
`SkipChunks` or the suspension each made it fail.

## Options

| Taking a backup | Verdict |
|---|---|
| Copy a data directory | Needs a stopped server, and nothing marks the copy as old |
| Download the stored image | Up to a threshold of edits behind, and absent on a young cluster |
| **Stream a fresh snapshot through a pipe** | Chosen: linearizable, and needs no disk on the leader |

| Restoring | Verdict |
|---|---|
| The same image on every member | Two different files give different states at one log position, undetected |
| One member, and override the others' vote gates | Makes a dangerous command routine |
| **A group of one, which then grows** | Chosen. Its term and index come from the clock, so a returning old member is merely behind |

## Bugs

- Once peers were authenticated, the check for a still running group was rejected, and took that for a stopped server.
  Only an unreachable server counts as stopped now.
- When the first pull moved behind the log position, a restored leader no longer answered a hello, the chunk servers
  sent no heartbeat, and it waited for them forever. It answers at once now.

## Scale

One run with 31.2 M chunks, 9,000 open files and 2,500 emulated chunk servers, on 16 cores at a load average near 100,
so the times are loose upper bounds: a 155 MB backup in 13 s, the restore in 2 s, a complete view 21 s after the start,
and all 9,000 files closed 5 s later. The full 312 M chunks were not run.

## Later

The adoption of sealed replicas that this entry describes was replaced by a [salvage](salvage.md).
