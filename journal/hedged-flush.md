# Hedged flush or spare member

## Problem

A flush waits for the slowest of three disks. The writer left a late pipeline for good, so a false alarm was expensive, and its
timeout was at least 200 ms and grew with the latency that it was meant to avoid. On 24 machines with hard-disk limits, two slow
disks held a flush for 4 s. [chunk-switch.md](chunk-switch.md) describes that writer.

## Method

Unless a section says otherwise, the figures are in **simulated time**, from `bin/simulate-feeds --seeds 6`: production classes, 24
servers in six domains, 86 paced feeds with one client each, and 16 s after each fault. A disk serves one task at a time in 20 ms and
spends a quarter of its time on reads. Bytes and CPU take no time, so the model flatters a resend and a fourth copy alike.

## The two designs

- **Hedged flush.** A late flush also goes to a reserved chunk, from the first unacknowledged packet, and the first pipeline to commit
  wins. Servers, readers and the log are unchanged. A hedge costs one chunk whether it wins or loses, because a replica has no gaps.
- **Spare member** (`b8adf8d`, removed by the next commit). Four members, committed at any three. A paused member would cut a chain,
  so the head sends to the other three. The head is still single, so the prototype ran with the hedge as its fallback.

p99 / worst flush wait in ms. The old writer ran against the same new servers.

| Fault | Old writer | Hedge | Spare member and hedge |
|---|---|---|---|
| none | 73 / 107 | 72 / 110 | 59 / 87 |
| server killed | 75 / 110 | 72 / 115 | 64 / 105 |
| server paused | 89 / 395 | 90 / 165 | 65 / 131 |
| rack cut off | 271 / 391 | 126 / 200 | 107 / 291 |
| one disk 15 times slower | 97 / 383 | 74 / 132 | 63 / 95 |
| two such disks | 288 / 1,186 | 84 / 262 | 66 / 118 |
| one disk hung | 103 / 440 | 74 / 140 | 64 / 103 |
| 5% loss at one server | 97 / 370 | 83 / 221 | 59 / 129 |
| inline roll-over | 205 / 282 | 209 / 285 | 196 / 254 |
| the same, with a failover of at most 0.5 s | 523 / 643 | 515 / 653 | 516 / 654 |

| Cost, without a fault / with two slow disks | Old writer | Hedge | Spare member and hedge |
|---|---|---|---|
| bytes sent to disks per byte written | 3.01 / 3.09 | 3.02 / 3.08 | 4.02 / 4.04 |
| chunks per feed and hour | 57 / 120 | 64 / 134 | 57 / 93 |
| calls to the leader per feed and hour | 637 / 815 | 662 / 842 | 638 / 726 |

One run of each on real processes (12 servers with modelled disks, on one machine) decides nothing: the host withheld 1,706 s of CPU
time from the hedge's run and 896 s from the spare's. Their quietest periods had a p99 of 181 and 128 ms.

**The hedge is the only design in the product.** The spare member has the shorter tail, by a fifth to a half. But it writes a third more
to every disk at all times, triples the head's outgoing traffic, still needs the hedge, and is no better when a rack fails, because four
of six domains are then in each pipeline. It also weakens the rule that one member bounds a chunk, on which readers and recovery rest.

The prototype had allocation, the head's quorum, the reader's bound and recovery from two members, and read back every byte of its real
run. It failed 10 of 1,000 simulator seeds, which were not investigated: nine left replicas behind, and one lost a replica without a
command. A checker had to be relaxed for a head that acknowledges what it has not stored. It had no log format version, no rolling
upgrade, no planted mistakes and no tests, and a writer never learned that its pipeline had dropped a member.

## What each mechanism gains

| Mechanism removed | Result |
|---|---|
| a quarter of the delay for a known suspect | two slow disks: p99 114 instead of 82, worst 284 instead of 223 |
| the delay follows the winners' latency | at five times the load: 393 chunks per feed and hour instead of 114, and 3.35 copies instead of 3.06 |
| twice the delay while no leader answers | at three times the load, hedges use up the reserves: a stall of 18 s instead of 126 ms |
| a chunk ends before a flush that would not fit | no fault: worst 116 instead of 105 |
| postponed replacements | nothing in this model, which has no CPU time; `LargeClusterWriterTest` fails, and [many-machines.md](many-machines.md) has the reason |

| Minimum delay | Two slow disks, worst | Chunks per feed and hour, no fault |
|---|---|---|
| 50 ms | 185 | 85 |
| 80 ms (kept) | 223 | 62 |
| 120 ms | 293 | 56 |

The creation limiter, the deferral of replacements, the token bucket for switches, the stall timeout and the suspects' scores are gone.
Three special cases for extra reserves became one rule: ask the leader for a pipeline, and create the chunk only if it removes a
weakness. An allocation costs no disk anything, so that needs no budget, and it also moves a writer out of one failure domain.

## On 24 machines

One run of the first version, paced, with capped virtual disks. Worst wait in ms, against `e050499`:

| Fault | Before | Hedge and the disk scheduler together |
|---|---|---|
| none | 236 | 202 |
| server paused | 517 | 286 |
| rack paused | 931 | 521 |
| two slow disks | 3,956 | 215 |
| no leader for 120 s | 48,543 | 11,294 |

That run led to the following changes. Their gains on real machines were not measured one by one.

- When a rack failed, most affected feeds waited 350 to 520 ms, whatever their earlier waits, while the CPU use of the machines doubled.
  The likely causes were found by reading: each writer probed up to 33 reserves, resent its backlog as several syncs, hedged again after
  80 ms, and replaced chunks at once. It now probes three, resends with one sync, waits 1.5 times as long for each further hedge, and postpones.
- Reserves for exactly 120 s ran out at 110 s, and at 115 s in the simulator. They now cover 150 s.
- A prefill, or the backlog after a stall, counted as a high rate and created 33 reserves. The rate is now a mean over 20 s between flushes.

With 250 servers, one feed waited 3.1 s when a rack was cut off. The likely cause is a creation timeout that still reflected the slow
creations of the start, minutes earlier. That timeout is now at most four hedge delays.

With 1,000 feeds in one client on loopback, an inline roll-over took 458 ms against 224 at `e050499`, and 2.5 s against 0.7 with a paused leader,
in one pair on a busy machine. Without the creation limiter, the reserves competed with the first chunks. A file now creates them after its first flush.
That left a gap. One pair of `roll-over-inline:3150` on an idle 32-core machine, with a tmpfs, gave these worst waits in ms:

| | Median flush | No fault | Leader killed | Leader paused | Server killed | Server paused |
|---|---|---|---|---|---|---|
| `e050499` | 17.5 | 262 | 749 | 1,083 | 159 | 602 |
| `37bf33b` | 10.6 | 630 | 989 | 1,113 | 445 | 482 |

So thousands of files that roll over inline in one client are slower than before. The removed limiter is the likely cause, but it was
not isolated from the hedges and the other changes. The limiter never acted for a client with a few feeds.

## What failed

- **A probe storm.** An answer cleared a suspect, which made the pipeline not late; an overdue probe restored the suspect, which began
  new probes. A simulator seed found the livelock. A late pipeline now stays late.
- **Creating a chunk as soon as no reserve had answered** opened connections on a network that was merely slow. The writer now waits for
  the late pipeline's answer, or for a second delay.
- **Probing only the newest pipeline** let a third hedge land on the first one's slow disk. Each round now probes all of them.
- **Twice the delay before a second hedge** cost 80 ms when both slow disks were hit in turn.

## Not built

- A new file's first flush takes three log commits and two syncs in series. Sending data before its chunk is logged, or logging a chunk before
  its replicas are durable, would save one, but both break the rule that every logged chunk once had three empty replicas. Returning a
  pipeline with the create would save one round trip without a sync.
- A paced feed could find a paused member before its flush is due, with a probe that does not release deferred packets.
