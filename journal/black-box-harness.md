# The black-box harness and the feed benchmark

Both were written from the promises and the public client API, without reading the servers or the client.

## Checking a file without a search

A general linearizability search is exponential in the operations with unknown outcomes, and a stale writer produces
many. But a file's visible length only grows, and the bytes name their writer. So two direct rules are exact: no
observation is below a length established before it began, and each observed length belongs to a flush that began before
it ended. Leases are checked by their observable ends (a recovery, a close, another append, a closed stat), because
expiry is invisible to clients. Only the namespace needs the search. The workload replaces its tree after 400 operations
or 4 unknown outcomes, and no search has reached its limit.

Bytes are records of any size, with the writer's id in a header. Fixed 8-byte words would decode more simply, but would
force every flush point to be aligned, and so hide bugs at odd offsets.

## Partitions

A node listens on the address that it advertises, so a proxy cannot simply be put in front of it.

| Option | Verdict |
|---|---|
| a second, listen-only address per node | a production setting for a test's sake, and the proxy still could not tell who connects |
| network namespaces and packet filters | real packet loss, but needs root, so it cannot be part of `bin/test` |
| host names, with one JDK hosts file per node | chosen: no server change, and the proxy's address identifies the source |

The proxy holds bytes rather than dropping them, as TCP would retransmit. In one respect it is harsher than a real
one-way partition: the open direction keeps flowing, where real TCP would stall for lack of acknowledgements.

## Destructive faults stay within the promises

Trusting the leader's "nothing is under-replicated" before each wipe would make a data loss arguable. So only two chunk
servers are ever damaged in a run, and one replica of every acknowledged byte survives whatever the leader reports. A
plain wipe of a metadata follower is refilled before it matters, so that fault instead builds the one sequence in which
a forgetful voter loses edits.

## The benchmark

- One flush is outstanding per feed, on both stores. LeaseFS could pipeline overdue flushes and Hadoop's API cannot,
  which would have compared two load generators.
- Prefilling every file to its steady-state offset would write 105 GiB for 9,000 feeds with 8 MiB chunks. Only files
  that reach a boundary during the run are prefilled; the boundary rate is the same.
- Not tried: a random pool with a per-file XOR instead of one hash per word.
