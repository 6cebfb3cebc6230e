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

## A restart while a member is down

A restarted member cannot prove that its disk is current, so with one of three down, a restart of a second leaves no leader.

| Option | Verdict |
|---|---|
| Chunk servers as witnesses of the log position | If they learn it after the commit, a disk that was copied in between passes. If before, they are Raft members |
| The leader removes a silent member by itself | A timeout would then decide that the returning third no longer counts, and that each of two servers is essential |
| **The status names the `set-members` command, and the operator runs it** | Chosen. The gate needed no change: in a group of two every commit is on both, so either can confirm the other |

This ends the rule that a group never has an even size. The files still list 1, 3 or 5 servers, so nobody deploys two, and `members_differ` prints the command that adds the member again.
A first version of that remedy always named the configured list. On a restored server, whose file lists only itself, it would have advised a shrink to one.

Groups of three and five each restarted all remaining members with a current, an old and an empty disk, and kept every acknowledged entry. A removed member and an old disk,
which both still name the group of three, elect nobody (`MembershipTest`).

## One survivor

The manual used to prescribe a restore once a majority had lost its disks, which discards the survivor's newer log. An override on an empty server keeps that log, because the empty
server has taken the survivor's position as its floor. That holds only after it has heard from the survivor, hence the manual's wait for an alert without "no response".
A group of five needs two overrides. `MetadataServerLossTest` runs the steps with a current survivor, and with one that lacks an edit, which ends in `metadata_loss`.
