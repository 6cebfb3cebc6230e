# Retention and trash

Retention must delete as much as 9,000 feeds write, among 5.2 million files, and a delete must be reversible. Both
remove data without a person present, so every rule errs towards deleting late. Only the chosen options were built.

## Which clock

| option | flaw |
|---|---|
| modification time against the leader's wall clock | one clock that jumps forward deletes the archive, and then the trash |
| the same, with a limit on how fast the logged time may rise | a file that was closed under a clock that was behind still looks old |
| the lease clock | it lags by up to a tick, which makes an expiry early by as much, and it slows down under load |
| **a logged sum of the leaders' monotonic time**, stamped on each file at its close | 8 bytes per file; downtime does not count |

That downtime does not count is useful: after a week's outage the trash is still there. An idle leader logs the clock once
a minute, and only while a policy or an entry exists.

The first version did not write the stamp into images, so a restart would have expired files early. The test that applies
random edits to two states, and reloads one of them, failed on 13 of 30 seeds.

## Where the trash lives

A `/.trash` directory needs no new requests. But paths would outgrow their limit, tokens would need a second set of
prefixes, and a rename does not fence a writer. An entry is instead a third kind of inode, so snapshots and images include
it unchanged. Every request names the original path, so the ordinary prefix check authorizes it. An entry costs 205 bytes.

Hadoop's `delete` is permanent on HDFS. Here it moves to the trash too, as do overwrites. That default is affordable only
because the trash yields space and memory:

- A limit on the files in the trash would purge a mistaken `rm -r /cameras` at once, the case that matters most. So an
  entry goes only when a million files were deleted *after* it, and retention waits at half the limit.
- Letting `rm` bypass the trash on a full cluster would not help a recording that fills the last space. So the leader
  evicts the oldest entries.

## Evicting in time

A simulated recording fills a cluster whose space is in the trash.

| rule | result |
|---|---|
| keep eight chunks per server or 1% free | passed at first, and failed with no space after unrelated changes. Deletes, checkpoints and reports take seconds |
| also 30 s at the recent peak rate, and postpone allocations while the trash can free space; a writer does not fail during an allocation | 11 of 12 seeds. Chunk servers refused replicas for 2 s while the leader still saw space |
| a writer fails early only on the leader's refusal | 12 of 12, paced and unpaced. 6 to 9 of 30 entries remain |

Headroom in proportion to the open files was rejected by calculation: 500 slow feeds would have needed 200 GB free.

## Finding expired files

An index by expiry time finds them at once, but renaming a tree or changing a policy would have to update millions of
keys. The leader instead traverses the directories with a period, 2,048 inodes per 100 ms, and proposes candidates. The
state machine checks each one again.

CPU time per step in one process, on the real state machine with 5.2 million files without chunks, 9,000 of them open. One
run, on a machine that other work overloaded:

| step | steps | median | p99 | worst | duration at 10 ticks per second |
|---|---|---|---|---|---|
| scan, nothing expired | 3,004 | 0.36 ms | 1.5 ms | 15 ms | 0.4% of the loop |
| `rm -r` of everything, which revokes 9,000 leases | 1 | | | 27 ms | |
| measuring that entry, which is one traversal | 2,559 | 0.46 ms | 1.1 ms | 7 ms | 255 s |
| restoring it | 1 | | | 0.12 ms | |
| expiring 500,000 files | 1,962 | 0.63 ms | 2.4 ms | 11 ms | 98 s |
| purging them | 978 | 0.34 ms | 1.7 ms | 6 ms | not paced |
| reclaiming the other 4.7 million | 9,237 | 0.43 ms | 1.1 ms | 3 ms | not paced |

Only the `rm -r` grows with anything: with the open files, like the end of a session.

## Simulator

Randomized runs now delete to the trash, delete permanently and restore, with trash periods of 0, 3 and 30 s. One seed
of 300 failed because the checker assumed that a deleted file never returns: a reader got `NOT_FOUND` 2 ms after the
restore had committed. The checker now requires a deletion since the reader's open. 1,500 seeds passed afterwards.
