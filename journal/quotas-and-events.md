# Quotas, the change feed and traversals

All three need to know what an edit did to the tree. Many code paths link, unlink or close a file, and each would have needed a call. Every one of them ends in `InodeTable`,
so one observer there compares an inode before and after, and no later edit can forget it.

## Usage

| Option | Verdict |
|---|---|
| sums only for directories with a quota | not built: setting a quota, or moving a tree across one, needs a traversal while edits go on |
| **sums for every directory (kept)** | about 40 bytes per directory, and a walk to the root per edit. They are rebuilt when an image is loaded |

An upload has no name until its close, and the parts of a multipart upload never have one. They are counted by the hashes of their target's ancestors, which may not exist yet.

The first rule for a bulk writer was in the log alone: more sealed than flushed bytes. An independent test passed it with a chunked upload, which the gateway flushes each second, and stored 108 MiB under
a limit of 20. The quota now takes the writer's own measurement of its pace, as the reserve of space does. A client can lie about that, so a quota stops accidents and not attacks.

## Events

| Option | Verdict |
|---|---|
| read the Raft log | edits name ids and may fail, and the log is purged at each image |
| a buffer in memory on each member | a restart from an image would void every stored cursor |
| **16 MiB in the replicated state (kept)** | a cursor is a generation and a count. Every image and backup grows by that much |

A watcher asks for the next page, so one that does not read has nothing at the leader. Waiting requests are served by a timer of 10 ms with a budget, never by the edit.

One metadata server, three chunk servers, the gateway and the clients shared four cores of a busy machine, on a tmpfs. Each row is 600 empty uploads in turn, in ms.

| Other watchers | Upload, p50 / p99 | From its response to its event, p50 / p99 / worst |
|---|---|---|
| none, two runs | 1.9 / 4.8, 2.3 / 5.7 | 5.2 / 10.6 / 11.4, 5.5 / 13.9 / 16.5 |
| 1,000 on other paths, two runs | 1.8 / 5.3, 2.2 / 5.9 | 5.3 / 11.0 / 11.2, 5.3 / 10.5 / 12.4 |
| 1,000 on the same path | not recorded | over 1 s |

The last row asks for 1.2 million deliveries in two seconds, and the budget allows about 150,000 per second by its costs. That overload delays all watchers alike. Passing one stream
to all of a gateway's watchers would remove it, but the gateway would then have to enforce their tokens.

## Traversals

A traversal took one request per directory. Prefetching directories in parallel would have kept the 18,000 requests. Instead the leader nests the listings of subdirectories in a page of 1,000
entries. The sums tell it which trees fit and have no open file, whose length would need its chunk servers.

36,000 empty files in 18,600 directories, on the same cluster. The old and the new command ran in turn, and printed the same output. The times in seconds include the start of a JVM.

| | One request per directory | Now |
|---|---|---|
| `du -s`, by the sums | 6.6, 3.7, 2.7 | 0.67, 0.54, 0.36 |
| `du`, by nesting | 6.6, 3.3, 2.7 | 1.17, 0.88, 0.70 |
| `ls -R` | 3.5, 3.2, 2.7 | 0.90, 0.79, 0.70 |
| `fsck` | 3.8, 3.0, 2.4 | 0.93, 0.70, 0.56 |
| ListObjectsV2, all pages | not measured | 1.16, 0.55, 0.41 |

`readdirplus` on the mount was not built. It saves a lookup only if the kernel may keep the entry, and a kept name [opened a file that had been renamed away](bugs/mount-opens-renamed-file.md).
Events could invalidate such entries, but only some milliseconds after the rename has returned.

## Emptied directories

Retention removing every directory that it empties would take `/cameras/17` from a camera that was offline for the whole period, and a writer that does not create parents would fail.
Marking the directories that were created as parents has the same flaw, and misses all that exist. So the rule looks at the path: it must end with a month, day or hour. A bare year stays, because it may be a camera's number.
