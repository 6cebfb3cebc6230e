# When a writer leaves a late pipeline

[hedged-flush.md](hedged-flush.md) describes the writer that replaced this one.

## Problem

A paused server, or one whose disk stalls, closes no connection. The writer sees only a late acknowledgement, and must
move within 500 ms. But every switch costs a chunk for good and adds three replica creations, so a fixed short timeout
turns a slow cluster into a slower one.

## Decision

- The timeout is `max(200 ms, 2 * mean + 4 * deviation)` of the acknowledgement waits of all writers on the loop. It
  is counted in 50 ms ticks with capped steps, so the client's own pause is not a delay. It doubles after a switch, and
  a token bucket allows three switches and then one per 10 s.
- At half of the timeout the writer queries the three members. The suspect is a member that does not answer, or that
  holds nothing after the acknowledged packets. Suspicion is shared by the client's writers and expires after 10 s.
- The writer switches only to a less suspected reserve that is not its last, and creates one if there is none. After
  1 s without any acknowledgement, any reserve will do.

## Measurements

Simulated, not real: production classes on the simulator's default network and disks, where a healthy flush takes up to
4 ms. 40 feeds flush 4,000 bytes per second for 60 s into 64 KiB chunks, open loop; the fault starts at 10 s; 6 seeds.
Each cell is the worst flush wait in ms, with one client for all feeds / one client per feed.

| fault | chunk servers | A: suspect all three | B: A and the probe | C: B and early end of a creation |
|---|---|---|---|---|
| server killed | 6 | 4 / 4 | 4 / 4 | 4 / 4 |
| leader killed or paused | 6 | 4 / 4 | 4 / 4 | 4 / 4 |
| server paused or cut off | 6 | 204 / 203 | 203 / 203 | 203 / 203 |
| disk stalled | 6 | 252 / 453 | 203 / 453 | 203 / 253 |
| server paused | 5 | 653 / 653 | 253 / 254 | 253 / 254 |
| disk stalled | 5 | 652 / 653 | 253 / 453 | 253 / 253 |
| every disk operation takes 50 to 200 ms | 6 | 316 / 399 | 396 / 398 | 396 / 398 |

A was the first version. It is enough with six servers, where the next reserve is disjoint from the active chunk. With
five, as after one crash in a cluster of six, every pipeline contains one of the three suspects, so no reserve looked
better and the replacement often contained the paused server again: its creation ran into a 400 ms timeout.

B left one case. A stalled disk keeps its heartbeats, so the leader still places chunks on it, and a writer whose
suspicion had expired waited for a creation on the very server that it had just found to be late. C ends that attempt.

A feed uses 6.0 chunks without a fault, reserves included. With C it uses 7.5 when one of six servers fails, 6.5 in the
slow cluster, and 6.6 when all disks stall for 800 ms. The probe made the slow cluster's worst wait longer for the
shared client (316 to 396 ms); the cause was not investigated.

One run of C on real processes (6 chunk servers on one disk of a busy 32-core VM, 50 feeds of 32 KiB every 500 ms, open
loop, 6 s per fault) gave worst waits of 18 ms without a fault, 220 ms with a chunk server paused, 76 ms with one
killed, and 28 ms with the leader killed.

## Not tried

Sending a late packet to two pipelines at once would hide the timeout completely, but doubles the load exactly when the
cluster is slow. The 200 ms floor has not been tuned on real disks.

## Silence and lateness, after the baseline

On real processes the baseline stalled some of 500 feeds for 4.4 s when a server was paused after another had been
killed and restarted. The debug log of a similar run showed timeouts growing from 200 to 700 ms within a second of the
pause. Two causes were found by reading; the 4.4 s itself was not reproduced under the debug log.

- A creation that timed out, or a probe without a clear result, made all three members suspects. The leader avoids
  suspects above all else, so with six servers every reserve of a writer then landed on the other three, and one paused
  server was in all of them. Now only a server that stands out is a suspect, and a timed-out creation is avoided by
  that writer's next attempt alone.
- One adaptive timeout served two purposes. The switches themselves raised the latency, and so the timeout of the
  writers that had yet to switch. Now silence is separate: a waiting writer has the connection pinged, and a server
  that sends nothing at all for 120 ms is left, even for the last reserve. An overloaded server keeps sending. The
  measurement is per connection, so the writers after the first switch at their first 40 ms tick.

Probing every late pipeline sooner was rejected on paper: under overload it adds three queries to every flush.

With both, one run on the loaded machine (500 feeds, a kill and then a pause) went from 802 to 485 ms; the quiet figures
are in [figures-of-the-first-release.md](figures-of-the-first-release.md).

## Creating chunks

A creation waits for a sync on three servers and then for one in the log, so one at a time bounds a stream at a chunk
per two sync latencies. Up to eight now overlap.

- Logging them with one edit each failed in the simulator: after a failover a retry overtook its predecessor and was
  refused. One edit now adds all chunks that are ready.
- Overlapping also tripled the resends of a stream whose every packet is damaged (225 in a minute), so after a failure
  the attempts run one at a time again.
- Opening 5,000 files within a second held other flushes for up to 700 ms. A random delay before replacements covered
  failures only. It was replaced by a bound of 24 creating writers per loop, which a writer without any chunk bypasses.
- On separate machines, flushes resumed about 10 s after a power loss of all chunk servers, against 6 s before these
  changes. The suspected cause is that cold servers look silent, so attempts were abandoned again and again. An attempt
  now gets its full timeout after three such failures. The cause was not isolated, and the gain is not measured.

## The 4 s stall, found

The silence detection did not remove the baseline's stall: with prefilled files it came back in three of three runs. The
earlier runs had no prefill. A prefill raises a writer's rate estimate, so it holds many reserves, on two alternating
sets of three servers. A kill breaks one set. The survivors are enough in number, so none is added, and a pause of one of
their servers leaves no better reserve. A late writer asked for four reserves in all, which it already had. It now asks
for two more than it had. One run of that sequence then gave 252 ms.

## In a large cluster

The direct pings and queries above were later replaced by probes that pass down the pipeline, and a random delay before
replacements returned. [many-machines.md](many-machines.md) says why.

## A stalled disk under thousands of feeds

`dense-faults:3150` had worst waits of 259, 478 and 560 ms for the stalled disk. There were two causes.

- **The machine.** The stall is the scenario's last fault, and starts after 19 GB, about when the shared device's
  write-back cache is full. In one run all six servers then got 314 MB/s together, and the wait was 4.4 s. No switch helps
  there. `dense-stall` has the same two last faults 40 s earlier.
- **The writer.** A trace of slow flushes showed writers that waited out the 200 ms although hundreds of others had blamed
  the same server, and then created one or two chunks because they could not spend their last reserve. A server that was
  the only late member three times, without a response since, is now treated like a silent one.

With that, `dense-stall:3150` gave 259 ms. It was not run before the change, so the change's own gain on real processes is
not known. It cannot help the first writers; in the simulator the fourth one switches before the timeout.

## The burst of switches delayed its own detection

A temporary trace recorded the events of every flush above 230 ms in `dense-faults:3150`. It showed two faults in the writer.

- The first few hundred switches raised the mean wait from 15 to 40 ms or more. A writer probes after four times the mean, so
  the next thousand waited up to 290 ms before they looked at a server that had hundreds of points. A pipeline with a
  repeatedly late member is now probed at the first tick. Failed servers are excluded from that rule, because only expiry
  clears them, and under overload a healthy server may have failed one stream.
- In the burst, healthy servers collect a point or three. That abandoned creations on them after 30 ms, up to twice per
  writer. Now only a main suspect ends an attempt.

Leaving such a pipeline before sending anything was rejected on paper: once no writer uses a server, no response can clear
a false suspicion.

Both changes together, one run each on the busy L, with the trace:

| | Flushes above 230 ms | p99 | Paused | Cut off | Disk stalled | Chunks per feed |
|---|---|---|---|---|---|---|
| before | 3,343 | 255 | 368 | 397 | 406 | 10.2 |
| after | 273 | 150 | 271 | 343 | 270 | 9.7 |

`overload:500` still issued no extra chunk. What remains is the first wave: a probe at 80 ms, 100 ms of silence, the next
tick, and then a few hundred switches at once. In an inline roll-over, a server that has just restarted also gets a
replica of nearly every new chunk, because its load is the lowest, and its cold code delays those creations.
