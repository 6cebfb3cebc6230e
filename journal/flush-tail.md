# The worst flush wait with a journal device

## Problem

With the journal on an SSD a flush takes 8 ms, but one beside a paused server still took 140 to 420 ms, and earlier outliers of seconds were never explained.
On 2,508 servers, a roll-over of all 9,029 feeds held the first flushes for a median of 23 s.

## The trace

Every flush now has a [trace](../docs/reference/monitoring.md#slow-flushes). The writer charges each interval to the state that it was in. Each member adds three
durations to the acknowledgement of a flush point, so no common clock is needed, and the writer follows them to the member that finished last. A timer of 20 ms
measures a server's loop while flushes pass. That cannot tell a shorter pause from the network; kernel timestamps could, and were not built. The trace's
CPU cost was not measured by itself.

It showed that the large roll-over spent 23 s in `leader` and 76 ms in `creation`, and that the hedge delay was nearly all of every other fault.

## The hedge delay

Simulated time: `bin/simulate-feeds --journal --seeds 4`, 86 feeds, 16 s after the fault. Each cell is the worst wait in ms / chunks per feed and hour.
A slow disk here is a slow journal. The rates extrapolate those 16 s, in which one more chunk per feed shows as 225.

| Fault | 80 ms | A: floor from the mean | B: A, and the reserve's sync time | C: B, and earlier probes (kept) |
|---|---|---|---|---|
| none | 4 / 69 | 4 / 69 | 4 / 69 | 4 / 61 |
| server paused | 86 / 199 | 29 / 199 | 29 / 199 | 27 / 203 |
| rack cut off | 86 / 602 | 30 / 602 | 30 / 602 | 28 / 604 |
| two slow disks | 206 / 131 | 67 / 131 | 100 / 131 | 105 / 130 |
| 5% loss at one server | 85 / 88 | 29 / 85 | 29 / 85 | 27 / 84 |
| every hop takes 10 to 30 ms | 169 / 67 | 166 / **383** | 165 / 86 | 166 / 80 |
| 2% of messages stall for up to 60 ms | 89 / 71 | 63 / 160 | 79 / 160 | 49 / 154 |
| every sync takes 30 ms | 144 / 97 | 133 / **477** | 129 / 171 | 118 / 126 |

- **A** alone caused one small storm: each feed spent one or two chunks when everything became slow at once. A writer has one sample per second, and
  cannot tell an overload from one slow server.
- **B.** A server sees many flushes, so its answer to a probe now has its recent sync time, and the writer hedges only if the reserve would have been faster. That cured the
  overload. The slow network was cured by a second change: a hedge without a target again waits 160 ms before it creates a chunk. Two slow disks got worse; why was not traced.
- **C.** The probe delay fell only with an answer, and a healthy stream sends no probes, so it kept the value of a cold start. It now also decays with commits. Reserves are probed
  once the active pipeline has been silent for half of the probe's timeout. C also has the faster mean and the changes to the roll-over.
- **The budget** of eight early hedges, and then one per minute, bounds the lasting cost of jitter to 60 chunks per feed and hour. These runs are too short to reach it.

The other models, before and with C:

| | none | server paused | rack cut off | two slow disks |
|---|---|---|---|---|
| hard disks | 95 / 61; 93 / 63 | 172 / 188; 165 / 197 | 200 / 614; 170 / 608 | 246 / 124; 242 / 116 |
| a journal on virtual machines that stall | 152 / 190; 144 / 283 | 209 / 298; 167 / 400 | 250 / 717; 227 / 805 | 221 / 249; 238 / 369 |

On machines that stall all the time, early hedges thus cost chunks and gain little. At five times the load on hard disks, the chunks fell from 91 to 68.

**Not built.** Sending every flush to two pipelines would remove the delay, and doubles all writes; [the spare member](hedged-flush.md) lost for less. A probe just before each flush does nothing for a fault
after it. With a floor of 24 ms neither is needed for 100 ms.

## The roll-over

Each feed made three calls and an allocation for its first flush, and then about twelve for its reserves and standbys, which queued ahead of the other feeds' first flushes.
`bin/simulate-feeds --journal --zones 3 --servers 36 --seeds 4 roll_over_busy_leader` has 129 clients and a leader that serves two calls per feed and second, in arrival order.
Three calls per feed, arriving over one second, need at least 500 ms.

| | Worst wait in ms | Calls per feed and hour |
|---|---|---|
| before | 2,997 | 4,607 |
| all changes | 1,146 | 3,769 |
| without the first pipeline in the answer to the create | 1,625 | 3,913 |
| without postponing reserves after a slow edit | 2,080 | 3,516 |
| without logging a series of reserves in one edit | 1,161 | 4,424 |

A new file also takes over all pipelines of the closed one, so its reserves need no handshake. The simulator charges none, and that gain was not measured by itself.
The price of the postponement is that a fault in those seconds needs the leader.

**Three commits and two syncs remain in series.** Each shortcut weakens a rule that recovery needs:

| Shortcut | What it breaks |
|---|---|
| data before the chunk is logged | Data under an id that the log never issued is the evidence of a lost log. Every crashed writer would leave some. |
| logging the chunk while its replicas are created | Three absent replicas would no longer prove a loss. |
| members hold the packets in memory until the commit | Nothing, but it overlaps only the transfer with one commit. Not built. |

A recorder that opens its next file ahead has none of these steps in a flush.

## On real processes

`reference-workload run --journal-directory`, twelve servers with TLS, modelled disks and reads, on 16 of 32 idle AMD EPYC cores beside a second such cluster. The periods were shortened to 9 s with
faults of 4 s, after 16 s of warm-up. So the JVMs were under 70 s old, and a fault could come before the previous one's reserves were replaced. Worst waits in ms, three alternating runs.

| Fault | `05824287` | `9cbea2fc` (without C) | Target | Where the new worst waits went |
|---|---|---|---|---|
| none | 103, 39, 19 | 31, 22, 24 | 50 | |
| server paused | 421, 147, 141 | 160, 82, 91 | 100 | `hedge_delay` 59 to 127 |
| rack cut off | 211, 404, 175 | 101, 94, 109 | 100 | `hedge_delay` 73 to 93 |
| 5% packet loss | 93, 117, 48 | 40, 40, 36 | 100 | |
| slow link | 187, 198, 416 | 99, 154, 85 | 100 | `hedge_delay` 66 to 133; the worst was a feed of 50 Mbit/s |
| inline roll-over | 309, 116, 112 | 116, 79, 103 | 100 | feeds of 50 and 100 Mbit/s: half for a second's bytes at once, half for the four steps before them |
| the same, leader paused | 760, 535, 485 | 400, 345, 386 | 600 | `close_file` 253 to 295, which includes the election |
| all restarted: resumed after the last listens | 3,333, 3,156, 3,343 | 3,103, 3,459, 2,870 | 1,000 | see below |

The four server faults used 10.1 to 11.0 chunks per feed, against 10.3 to 14.1.

The other rows have **one run** of `9bf13ced`, which has C, on four cores of a busy machine, at a fifth of the bit rates and without reads. Its periods had 12 s, and the leader was absent for the full 120 s.

| none | slow journal | two slow disks | hung disk | server paused | server killed | rack paused | leader paused | leader killed | no leader |
|---|---|---|---|---|---|---|---|---|---|
| 18 | 86 | 29 | 16 | 51 | 77 | **218** | 24 | 25 | **214** |

## What stands in the way

- **A paused rack.** One flush had `hedge_delay` 167 and `creation` 35, and the next worst took 76 ms. So that feed had no usable reserve, probably because the previous fault had left one rack in all its chunks: a writer knows its
  members' zones, but not their racks. A new chunk waits 160 ms, which is what keeps a slow network from causing creations.
- **The return of the leader.** The two worst flushes came in the second after it, in `forwarding`, `server_loop` and `hedge_delay`, while all feeds replaced their reserves on four cores. During the 120 s without a leader the worst took 13 ms.
- **The restart of all servers is the JVM's cold start.** After the last server listened, the worst flush spent about 1.7 s in `creation`, 0.4 s in `leader` and 0.8 s in `forwarding`. A server listens before it reports, and
  its first gRPC connection takes 0.5 s of interpreted code on an otherwise idle core. One start used 5.5 CPU seconds in its first 3.5 s, of which the compilers took 2.9, and twelve servers shared 16 cores.
  Opening that connection while the disks load could save up to 0.5 s, and was not tried.
- **A roll-over of 12.5 MB** needs 25 ms of the modelled SSD alone.
- **A large hedge** is allowed up to 52 ms for its transfer before a second one follows. That rate of 40 MB/s is a constant, and not measured.
- **Small files** were also given their first pipeline with the create, if the client's previous file had bytes. On a cluster that was still warming up, the last of three pairs created 174 files per second against 151 with one thread, and
  792 against 766 with 16, while the unchanged reads rose by 5 and 15%. That shows no gain, so it was not kept.
