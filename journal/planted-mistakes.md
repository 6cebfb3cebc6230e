# Planted mistakes

## Problem

A simulator that passes says little until it is shown to fail. The abstract model of the protocol broke under ten known mistakes, and
they had been planted once in a temporary copy of the simulator ([simulator.md](simulator.md)). That check could not be repeated, and
it left out storage, terms, images and the lease clock. This one was designed independently of the simulator.

## How mistakes are kept

| option | verdict |
|---|---|
| switches in production code | Rejected: a switch that loses data must not ship. |
| `git apply` patches | Rejected: context lines make them stale at every nearby edit. |
| a mutation tool such as PIT | Not tried: its operators negate conditions, and most of these mistakes are design errors. |
| old text, new text, whitespace ignored | Chosen. Only the changed files are compiled, into a directory that precedes the jars. |

Each file lists the checks that its real consequence violates. Any other check counts as a miss. That rule paid off three times, below.

## The ten

On the simulator as it was, from seed 1:

| mistake | seeds |
|---|---|
| seal before the resend | 89 |
| trust one restarted replica | 139 |
| read one replica's durable length: the head's; another member's | 13; 42 |
| a reader that never waits | 4 |
| a bound from a restarted replica | 71 |
| a fence that lets packets through | 1 |
| recover to a non-flush point | 15 |
| drop an empty flush packet on resend | 9 |
| match without the pipeline id, in a fence | survived 400 |
| a dead server counts as destroyed | 139 |

The traces of the seal, bound, fence, both pipeline id and dead server mistakes were read, and show the intended cause. For the
others only the violation's message was compared with the mistake.

- **Crude versions prove nothing.** A reader that returns before any member has answered would fail at once. The planted one waits for a
  bound and then ignores it.
- **The fence has a second defense.** The store throws on an append after a verification or a fence, so removing only the end of the
  stream would stop the node instead of losing data. The mistake removes both.
- **The pipeline id is itself the last of three defenses,** after boot ids and attempt numbers. It matters only if a late create
  follows the loss of a disk in the same process. The mistake is split in two, fence and query, since either would hide the other.

## Gaps, and what closed them

| mistake | before | change | after |
|---|---|---|---|
| fence ignores the pipeline id | survived 400 | The late create worked only with the file store, and was tried once. It now works with both stores and repeats. | 263 |
| query ignores the pipeline id | survived 400 even so | The disk is removed after a flush is acknowledged, not after a random delay. | 55; the fence 84 |
| acknowledge before the local sync | survived 500 | `P1-replica-durability`. Two other replicas and repair hide any loss on one server, so each undamaged server is held to what it confirmed. | 1 |
| seal before a resent empty flush packet | survived 400 | Its acknowledgement can now be lost. A head's commit counts as visible, and each seal is checked against it, so no reader has to look in the few milliseconds. | 15 |
| image omits retry results | survived 200 | Comparing images cannot see what all of them omit. An edit's result is now lost together with the power of all metadata servers, just after an image. | 8 |
| lease clock counts a pause | survived 200 | A paused leader is replaced, so a sequence pauses all members. It was too short and rarely met the lease check; it now runs in half of the seeds that have it. | 43 |
| a seal cuts bytes that the leader has not judged | survived 20,000 | It needs a hedge on two servers, and a fence that reaches the third behind the seal's decision. `LateFenceScenario` scripts that after the run of one seed in twenty, which leaves every run before it unchanged. | 6 |

The other storage mistakes and the missing term fencing were run only with the new check. The latter has a sequence too: a deletion is held
until its receiver has accepted a later term. "Before" and "after" are single samples from different commits.

`log-store-syncs-index-with-seal` omits the sync between the index and the seal record instead of merging their batches, which would need the
index's address before the batch is laid out. A power loss can tear the same bytes.

### After the journal replaced the shared log

Six mistakes then survived 100 seeds. Four of them had needed 61 to 265 seeds before, so that alone proved no loss of power, but each depended on a rare coincidence.
One sequence had really weakened: the late create finds its disk by the next write to a data disk, and with a journal device there is none.

| mistake | change | seeds of `--scenarios` |
|---|---|---|
| fence or query ignores the pipeline id | `LateCreateScenario` | 2 |
| an offline disk or a dead server counts as destroyed; one restarted replica is trusted | `OldReplicaScenario` | 31, 87, 31 |
| a prefix replica serves nothing | the same, with the other two replicas damaged in that prefix | 1 |
| a header states a pending flush | each sent header is compared with the acknowledgements. Before, only a stuck recovery showed it | 4 |
| every repair is urgent | `HeadroomChecker` believed the command's own flag. With one server lost, no copy may now be urgent | 12 |
| a synced hole, or an invalid survivor, counts as interrupted | the first survived 300 scenarios: it needs three invalid copies of a packet that only pipelined flushes follow. The probabilities of waits and flips are now drawn per run | 6, 62 |

`journal-reused-before-stored-trim` needed no change, and takes 171 full seeds.

## Wrong checks

- Reads without a barrier first failed `availability`: a writer was told that its valid lease was lost. A stale answer to a renewal or
  an allocation explains that, but it left the linearizability check unproven. The mistake now spares renewals and allocations.
- An image without sessions made a file unreadable before two images differed. That is real too, and its file lists both.
- `live-lease` fired on unmodified code. The new retry sequence held the edit's result for 5 s, which also held back the reset of the
  connection, and so silenced a client for longer than its lease. That was a defect of the sequence. It now drops the message.

## Coverage

- 400 seeds wrote about 12,000 checkpoint copies and deleted about 7,000 segments. `RandomizedRunTest` requires both.
- Compaction leaves no distinct mark on the disk. A mistake in it is caught by seed 1, so it runs, and its result is read.
- Page and batch limits were not reached, apart from a directory page of two entries: a chunk list holds 256 chunks, a command 4,096 items. A setting for
  each would exist only for tests, so `control-small-limits` shrinks 23 constants with the same tool, and must pass.

## Result

All 29 mistakes are caught, the slowest (a dead server counts as destroyed) by seed 476; [docs/simulator.md](../docs/testing/simulator.md) has the table.
The unmodified code passed 1,200 seeds with the new checks and faults, and 300 with the small limits. No production code had to change.
