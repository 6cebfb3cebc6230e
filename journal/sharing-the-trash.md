# Sharing the trash between directories

The trash had one limit and one order. Retention waited while it held 500,000 entries of any kind, and the oldest entry
was evicted once a million followed it. An HLS stream with 2 s segments deletes 43,200 files a day, so a dozen streams,
or six with replaced manifests, stopped retention everywhere, and twice as many evicted every other directory's entries.

## Whose entry is evicted

| option | flaw |
|---|---|
| the directory whose delete overflows the trash | once a stream has filled it, a quiet directory's next delete evicts that directory's own entry |
| the directory with the most entries | a job that deletes one file in each of many directories never has the most |
| a subtree's files, less its largest entry | two large trees in different directories weigh nothing, and everything else goes first |
| **descend into the heaviest subtree, and leave out the one largest tree** | a second tree of over a million files is evicted at once. Before, it evicted the first |

Only the last was built. `TrashTest` runs both kinds of churn beside a quiet directory and a large tree. The same
structure, weighted by bytes, chooses the victim on a full cluster.

The first version gave an empty file no weight in bytes. A full cluster then evicted a path's newer deletion and kept
the older, empty one, which a restore brought back. About one simulator seed in 3,000 found it. Every entry now weighs at
least one byte.

## Whose expiry waits

Retention must not evict, or a mistaken period could not be undone. So expired files have a budget of their own, shared
as switches share packet buffers: a queue may grow while it has fewer entries than there is room left. Alone it gets half,
as before. What is a queue?

| option | flaw |
|---|---|
| a directory | churn with a new directory per minute uses up all room |
| a directory, and also a policy at eight times the room | built first. Eight busy directories reach the policy's limit, which then stops their quiet siblings |
| **a policy, whose share is then divided equally at each level** | a directory that is above its equal share waits, even if its siblings leave theirs unused |

By arithmetic, with the default limit and 9,000 cameras under one policy, each keeps a share of about 55 files a day
whatever the others do. Hourly files need 24.

## Depth

The tree of weights first stopped at six levels, because a path of 4,096 bytes could otherwise cost 2,048 nodes per entry. Below
that depth, one camera's churn evicted its neighbor's file. A chain of directories with one child each is now a single node, so an
entry costs at most three nodes at any depth. The figures below are from before that change.

## Cost

A million deletes in 9,000 directories, applied to the state machine in one process. Thread CPU time, two runs each on a
machine that other work overloaded, so only the ratios mean much:

| version | per delete | per entry |
|---|---|---|
| one global order | 6.0, 6.0 µs | 162 bytes |
| **children sorted at every update** | 13.8, 13.4 µs | 239 bytes |
| children sorted only before an eviction | 11.0, 10.2 µs | 241 bytes |

Deferred sorting was dropped: with one directory per entry it took 1,980 bytes per entry instead of 924, and it needed
twice the code. The reference load deletes three files a second.
