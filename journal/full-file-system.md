# A full file system

## Problem

A metadata leader refused every edit below 64 MiB plus one image of free space. Chunk servers leave only 5% free, so on
a shared file system below about 1.3 GiB they filled it past that line, and the delete that would free space was
refused. On any size, another program could cause the same. This was found by reading the two thresholds.

## Options

| option | verdict |
|---|---|
| require separate disks | the local cluster shares one by design |
| preallocate log segments | covers appends only until the segment ends, and not the term file or an image |
| a threshold below the chunk servers' reserve | taken: 1/64 of the file system against their 1/20. Not enough alone, because other programs ignore it |
| a filler file that is deleted when space runs out | taken: up to 8 MiB. A failed log write deletes it and is repeated. A failed sync still stops the server |
| refuse only growth while space is low | taken: create, mkdir and allocate. The leader waits 5 s first, so that a hand-over to a member with space fails no writer |

The refusal is not logged, so it says nothing about an earlier attempt of the same edit. The client takes it as final
only on a first attempt, and otherwise retries until its timeout.

Chunk servers on one file system each measured the same free space twice a second, and could each spend it. A server
now measures again after it has spent about a sixteenth of it. The gain was not measured separately.

## Related decisions

- ENOSPC was recognized by its English text. The launcher set `LC_ALL`, but `LANGUAGE` can still select a translation.
  Comparing free space instead would take an I/O error on a full disk for a lack of space, so the text is read from a
  write to `/dev/full`. EDQUOT is still known in English only, which the launcher ensures.
- The image threshold is at least an eighth of the image. A download then outruns the purge if it is eight times as
  fast as the log grows. A half would allow slower downloads, but a 2 GB image would leave 1 GB of log to replay.
- An image with an unknown version stops the start. The version field has no checksum, so damage to those four bytes
  needs an operator too. The alternative would discard a newer release's state after a downgrade.

## Result

`FullFileSystemTest` fills a tmpfs to its last block, for both stores, with and without the metadata servers on it.
Recovery, delete and a new recording work with no restart.

The test first waited passively for `cluster_full` after the recorder's no-space error. On two overloaded cores, with the
log store on a shared file system, the alert appeared and then cleared for good: three servers again reported space for a
chunk, probably after compaction (the cluster was gone before it could be inspected). The alert was right and the test's
assumption was not, so the test now writes small files while the alert is absent. A cluster that refuses writes without
raising the alert still fails it.
