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
- **Spare member** (`7ca6954b`, removed by the next commit). Four members, committed at any three. It ran with the hedge as its fallback.

**The hedge alone is the product.** On 24 machines the spare member lowered the median and mostly the p99, but its worst wait was
shorter by a quarter at best, and in some faults much longer. It wrote about 5 bytes per byte recorded instead of 3.1, and it still needs the hedge.

### How the spare member works

| Question | Decision |
|---|---|
| Forwarding | A paused member would cut a chain, so the head sends to the other three. That triples its outgoing traffic. |
| Commit | Any three members. The head need not be one of them, so its slow disk is hidden too. |
| A dead or lagging member | The head drops one member that fails or is 8 MiB behind, tells the writer, and then needs all three. It ends the stream 10 to 30 s later, which restores the spare and lets a decommissioned server drain. |
| A failed head, or two slow members | The writer hedges a late flush, and switches chunks after a broken stream. |
| Creation | It waits for all four, so that a missing replica remains evidence of a loss. A roll-over therefore gains nothing. |
| Placement | The spare is never the third member in a failure domain. A pipeline has no spare if only slow or suspect servers are left. |
| Visible length | The head still raises it. Without the head, the greater of two continuous members bounds it. |
| Recovery | It needs two fenced continuous members, and takes the second shortest. Otherwise it waits for all members, and two must prove the end. |
| Seal | Three members hold the acknowledged extent. Repair deletes the fourth replica. |

Its revisions ran 16,600 simulator seeds in all, of which two failed. Neither failure involved a spare: a server kept the wrong one of two replicas of a
deleted file, and the fault budget ignored a file in the trash and so wiped all three members of its chunks. The simulator caught
five planted mistakes: a spare after a drop, a reader's bound from one member, recovery to the shortest replica, a head that claims
packets that it lacks, and a fence of one member. The last took 3,157 seeds, so `SpareMemberTest` also scripts it. The commit has no setting and
no rolling upgrade, and the older tests that expect three members were not adapted or run.

An earlier prototype (`b8adf8d`) failed 10 of 1,000 seeds, never told the writer of a dropped member, and did not bound a member's lag.

### On 24 machines, side by side

The [reference workload](../docs/testing/reference-workload.md), paced, with TLS and capped virtual disks. Each design had **one run** of each
half of the scenarios. The hedge was `70f7c8e8`. The spare member was built on `58ea988d`, which lacks two later changes of the writer.
The figures are the median, p99 and worst flush wait in ms.

| Fault | Hedge | Spare member and hedge |
|---|---|---|
| none | disturbed | 15 / 51 / 378 |
| server cut off | disturbed | 15 / 74 / 189 |
| one-way cut | disturbed | 15 / 65 / 293 |
| rack cut off | disturbed | 17 / 106 / 246 |
| slow disk | disturbed | 16 / 57 / 140 |
| two slow disks | 19 / 94 / 329 | 16 / 66 / 312 |
| hung disk | 20 / 62 / 217 | 16 / 46 / 160 |
| packet loss | 18 / 68 / 143 | 15 / 52 / 139 |
| slow link | 17 / 86 / 195 | 15 / 61 / 199 |
| leader killed | 23 / 82 / 226 | 17 / 62 / 176 |
| server killed | 23 / 66 / 138 | 18 / 77 / 670 |
| server paused | 22 / 91 / 343 | 17 / 68 / 301 |
| rack paused | 23 / 184 / 414 | 19 / 116 / 330 |
| roll-over | 21 / 325 / 988 | 18 / 312 / 1,406 |
| roll-over, leader killed | 26 / 1,301 / 1,685 | 19 / 858 / 1,628 |
| roll-over, leader paused | 21 / 945 / 1,484 | 17 / 482 / 1,510 |
| all restarted | 28 / 6,063 / 7,932 | 20 / 6,830 / 9,530 |

In the disturbed periods one generator's machine was saturated, and its feed of 100 Mbit/s fell up to 31 s behind. The worst waits of
the other feeds were 203 to 337 ms.

| Cost, first half / second half | Hedge | Spare member and hedge |
|---|---|---|
| bytes written per byte recorded | 3.15 / 3.12 | 4.85 / 5.16 |
| chunks per feed and hour | 237 / 548 | 197 / 482 |
| log entries per second | 6.3 / 8.8 | 5.6 / 10.0 |
| cores of the metadata servers | 0.44 / 0.96 | 0.40 / 0.70 |
| cores of the chunk servers | 4.7 / 6.4 | 5.0 / 6.7 |
| p99 of the random reads in ms, from two slow disks to slow link | 85 to 127 | 146 to 184 |

The fourth copy explains 4.0 bytes. The rest is probably compaction, which was not counted separately: deleting the fourth replicas
leaves a quarter of the log dead, and the log store compacts from an eighth. Without compaction that quarter of every disk would be lost.

An earlier pair on 12 machines, with an older writer, agreed. The spare member had the better p99 in all six faults and the better worst
wait in three, but 358 ms against 208 with a server cut off, and 572 against 235 with a rack cut off. It wrote 5.16 bytes per byte against 3.18.

### On modelled disks

Twelve servers with `hard-disk.c` on an idle machine of 32 cores, three clusters at once, in three alternating pairs of 25 s on `23fb0d16`.
The hedge's first run was slow from its start. With both designs the random reads fell 3 to 25 s behind, so some disks were saturated.

| | Hedge | Spare member and hedge |
|---|---|---|
| no fault: p99 | 145, 110, 105 | 125, 108, 116 |
| no fault: worst | 307, 124, 114 | 137, 122, 138 |
| two slow disks: p99 | 233, 124, 123 | 134, 112, 127 |
| two slow disks: worst | 1,801, 266, 386 | 310, 162, 164 |
| bytes written per byte, no fault | 7.3, 3.0, 3.0 | 5.2, 5.1, 5.3 |

### In simulated time

p99 / worst flush wait in ms, on `58ea988d`. The last two columns use `--virtual-machines`, which has short syncs and random stalls.

| Fault | Hedge | Spare member | Hedge, stalls | Spare member, stalls |
|---|---|---|---|---|
| none | 70 / 104 | 59 / 92 | 117 / 149 | 55 / 95 |
| server killed | 72 / 112 | 63 / 92 | 115 / 161 | 82 / 113 |
| server paused | 93 / 158 | 66 / 120 | 120 / 251 | 91 / 126 |
| rack cut off | 130 / 206 | 102 / 147 | 143 / 257 | 99 / 203 |
| two slow disks | 85 / 308 | 69 / 124 | 120 / 311 | 93 / 133 |
| hung disk | 77 / 144 | 64 / 100 | 120 / 333 | 89 / 124 |
| 5% loss at one server | 88 / 148 | 59 / 128 | 122 / 253 | 65 / 107 |
| inline roll-over | 193 / 275 | 185 / 233 | 140 / 247 | 110 / 325 |
| bytes sent to disks per byte, no fault | 3.01 | 4.02 | 3.14 | 4.03 |
| chunks per feed and hour, no fault / rack cut off | 61 / 555 | 56 / 262 | 198 / 671 | 62 / 319 |
| calls to the leader per feed and hour, the same | 649 / 2,112 | 634 / 1,260 | 1,060 / 2,455 | 653 / 1,450 |

The simulation favors the spare member almost everywhere, and would have chosen it. It charges nothing for the fourth copy or for the head's
traffic. For comparison, the writer without a hedge had worst waits of 395 ms beside a paused server and 1,186 ms with two slow disks.

## What each mechanism of the first version gained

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

## The hedge's first run on 24 machines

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

## Silence, progress and reserves

The second version of the hedge answers traces from virtual machines. There a paused rack cost 430 to 750 ms, and fast feeds ran out of
reserves without a leader. `bin/simulate-feeds --virtual-machines` adds what the first model lacked: disks that stall for up to 150 ms, and
a network with delays. It reproduced the stall at once. Worst waits in simulated ms, six seeds, `64df95c` against `ebf9509`:

| Fault | Before | After |
|---|---|---|
| none | 153 | 168 |
| server paused | 214 | 209 |
| rack cut off | 444 | 321 |
| two slow disks | 233 | 287 |
| roll-over, rack cut off | 605 | 472 |
| no leader | 77,187 | 227 |

A worst of 8,000 flushes varies by about 80 ms between two builds, so only the rack's rows and the last one show a change. The p99.9 of
the rack went from 283 to 187.

| Cause | Change |
|---|---|
| The hedge delay followed the disks' stalls, and a paused server was looked for only after it. | Probes have their own delay, which follows their round trip. |
| All unacknowledged bytes lengthened the wait, also those sent a second earlier. | Only bytes in transit count, and at most the 2 MiB after which a member acknowledges. |
| The leader placed half of the urgent creations in the dead rack, and each failure doubled the timeout. | The writer names its silent servers, and the leader avoids their domains. |
| A losing hedge's reserve was replaced up to 8 s later. Until then all chunks were in the same three domains. | Only a failed or silent server postpones a replacement. |
| False hedges spent reserves without a leader. | The delay is four times as long then, and fast feeds have more spare chunks. |
| A trace showed a feed go from chunk 13 to 19 to 28 without a hedge: it skipped every reserve with a stale suspect. | A full chunk skips at most two reserves, and none without a leader. |
| A slow disk reported only changes, so its suspicion expired after 10 s. One flush then waited 741 ms. | The report is repeated every second. |
| When all disks were slow, every creation had a suspect and the short timeout, at most 3.8 s. A new stream could wait for ever. | Only a new suspect or a silent member shortens the timeout. |
| After a restart of all servers, their first handshakes looked like silence. 43 real feeds discarded 111 creations. | A shortage of servers makes the timeouts 16 times as long. The gain on real processes was not measured. |

Each mechanism was then removed by itself, at `70f7c8e8`. The figures are the p99.9 / worst in simulated ms on the model of virtual machines.

| Removed | Rack cut off | Two slow disks | Roll-over, rack cut off | Decision |
|---|---|---|---|---|
| nothing | 212 / 242 | 147 / 185 | 349 / 522 | |
| the probe before the hedge delay | 227 / 330 | 148 / 307 | 339 / 421 | kept |
| avoiding a silent server's domain | 212 / 242 | 147 / 185 | 396 / 540 | kept; on hard disks 462 against 345 |
| a new file inherits the delays | 211 / 308 | 145 / 264 | 313 / 442 | kept; `StalledDiskWriterTest` fails |
| forgetting old suspects in a stall | 212 / 242 | 147 / 185 | 349 / 522 | kept; `WriterTest` fails |
| ending a chunk before a split flush | 201 / 309 | 147 / 181 | 352 / 522 | kept for its test; small flushes show no gain |
| suspecting members that lag behind | 194 / 251 | 149 / 247 | 310 / 379 | deleted; servers report their own disks |
| waiting for the late pipeline's diagnosis | 190 / 251 | 149 / 515 | 353 / 522 | deleted with the row above, which it served |
| suspecting a hedge's loser | 212 / 242 | 148 / 185 | 365 / 468 | deleted |
| avoiding the members of a late creation | 212 / 242 | 147 / 185 | 349 / 522 | deleted |
| any backoff of hedges | 199 / 251 | 146 / 188 | 340 / 382 | kept only for hedges in flight, whose bytes the model does not charge |
| a suspect reserve as the last resort | 216 / 247 | 147 / 185 | 340 / 467 | deleted |
| leaving a suspect between flushes | 212 / 242 | 147 / 185 | 349 / 522 | deleted |

With `--fastest-feed`, a paused server and four seeds, finding the fault between two flushes gave 208 against 230 ms. A probe ahead of each
burst gave 544 against 485 ms, and was deleted: the resend of 12.5 MB dominates.

Two wrong guesses about the missing leader: a longer delay alone left 1 feed in 500 stalled, because two hedges fell around the start of the
outage, before the client knew of it. And a second spare chunk for every feed was more than slow feeds need.

## Not built

- A new file's first flush takes three log commits and two syncs in series. Sending data before its chunk is logged, or logging a chunk before
  its replicas are durable, would save one, but both break the rule that every logged chunk once had three empty replicas. Returning a
  pipeline with the create would save one round trip without a sync.
- Every paced feed could find a paused member before its flush is due, with a probe that does not release deferred packets. That costs
  nine messages per probe at all times, and does nothing for a fault just before a flush, which is the worst case.

## A hedge to a reserve that is as slow

Two tests of a slow network failed when the store changed. They had passed only with their one seed: on the old store, 12 of 20 seeds
spent a chunk when the latency rose to 22 ms per hop. An expired probe makes a member suspect, which quarters the hedge delay, and the answer to an earlier
probe then admits a reserve that is just as slow. A hedge now also waits for 1.5 times that reserve's last probe round trip, up to four hedge delays.
With that alone, none of 20 seeds spends a chunk. At 900 ms per hop, the worst of 12 seeds has flushed 114 s of 120 s of a feed, instead of 96.
