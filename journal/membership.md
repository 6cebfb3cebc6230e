# Membership changes, leadership transfer and rolling restarts

## The vote gate across a change

The gate took its majorities from the configuration file. If {A, B, C} grows to five, {A, D, E} commit an entry, and A
returns with an old disk, then B and C are "all others" to A, and the three elect a leader without the entry.

| Option | Verdict |
|---|---|
| Trust the configuration file | It is as old as the disk if both come from one machine image |
| Trust the member's own log | That is the old disk |
| Wait for everyone ever named | A replaced machine never answers |
| **Use the latest membership in any answer** | Chosen. A change commits in a majority of the previous members, so their answers lead to the next list |

With that rule removed, `memberThatForgotTheGrowthCannotUndoAcknowledgedEntries` elects a leader. One case remains: JRaft
elects a sole member inside its constructor. Such a directory is refused if others are configured, except after a restore.

## Filling a new member

The first version relied on the catch-up phase of JRaft's `changePeers`, and on retries. It passed every small test.
With a 155 MB image on an overloaded machine it was aborted 15 times and took 73 s: JRaft gives up when one heartbeat
takes an election timeout, 300 ms, and the download starts again. A tenfold image might never finish. New members are
now learners first. JRaft cannot promote a learner, so they are removed and added again once they are current.

One `set-members` with the whole list was chosen over add and remove commands: it is idempotent, and the group never
has an even size.

## Finding the members

A redirect names only the leader, so a client could lose the group when that leader died. Every server now attaches its
membership to the first message on a connection and to the first after a change. Nobody stores it; `members_differ`
reminds the operator of the files.

## Transfer

JRaft's transfer restarts the old leader in the same term after a timeout, and edits are recognized by term and sequence
number. The leader instead refuses entries for up to 0.5 s, waits until the successor has its whole log, and sends
`TimeoutNow`.

## Flush waits

One run of `bench feeds` with each procedure as a `--fault-command`: 200 feeds, 30 MB/s, five metadata and six chunk
servers on 16 cores, with a disk that other work shared. No stream failed, and all 4.35 GB read back.

| Procedure | Worst flush wait |
|---|---|
| two `transfer-leadership` commands | 18 ms |
| backup | 12 ms |
| five members to three and back, before learners | 15 ms |
| decommission | 48 ms |
| rebalance | 18 ms |
| restart of all 11 nodes in turn | 108 ms |
