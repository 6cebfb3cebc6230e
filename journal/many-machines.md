# Many machines

## Problem

The system had run on at most eight chunk servers, where every writer already has a connection to every server and one
client's hundreds of feeds share their latency estimates. The reference deployment has 2,500 servers and 9,000 separate recorders.

## Method

Real processes and sockets on AMD EPYC virtual machines, whose speeds differ by up to a factor of two. Their traffic
passes through user-space tunnels, which took about as much CPU time as the servers did. Each feed has its own client.
Feeds flush once a second with the mixed bit rates at 1/32, into 2 MiB chunks, so chunks fill at the real rate.
There are 3.6 feeds per server. Faults are network partitions, SIGKILL, and a partition followed by a power loss.
[docs/many-machines.md](../docs/testing/many-machines.md) describes the scripts. **Each row below is one run.** Machine time did
not allow alternated repeats, and where a row has several changes their single gains are unknown.

## On one machine

120 chunk servers and 432 feeds on 16 cores. With the launcher's options at that time (G1, both compilers) the worst
wait was 5.6 s until the compilers had finished, and a server had 160 MiB. With the serial collector and only the first
compiler it was 37 ms and 130 MiB, so all runs with several servers per machine use those. The log preallocates only a
4 MiB spare segment, and neither disk space nor threads limited any run.

## 25 machines: the writer amplified every overload

250 servers on 25 machines of one core, 900 feeds, plaintext. An idle cluster with all chunks open used half of each core.

| Run | Change | Result |
|---|---|---|
| 1 | none | Opening the files took 92 s. Then the generator reached 20,000 connections and 70,000 segments per second, and never recovered. |
| 2 | `e89a40c`: probes inside the pipeline; heartbeats every 2 s; longer timeout for reserves | Opening took under 60 s, with 4,000 to 6,500 sockets. Waits of 43 s, but it recovered. The one-core leader lost three elections. |
| 3 | two-core metadata servers, two generators, a quarter of the bytes | No election. Waits of 44 s, so neither bytes nor the leader were the cause. |
| 4 | `b2709f6`: faster estimates, postponed replacements, fewer abandoned creations, shared timer wake-ups | Idle load 0.35 cores. Worst wait 12 s, 14 chunks per feed, and one collapse without any fault. |
| 5 | `9811239`: probes only for unusual waits, and a switch only to a reserve that answers | Worst wait 7 s, 8.7 chunks per feed. Only the start, the fault and the repair caused waits over 0.4 s. |

**Pings.** A writer that had waited 40 ms pinged all three members directly, every 40 ms. With six servers that costs
nothing. With 250 it opens two connections per pipeline, which stay for 15 s, and so a round trip over 40 ms sustained
itself. Three replacements were considered.

| Option | Verdict |
|---|---|
| Keep direct pings, and slow them down | still two handshakes per late pipeline, and a cold connection looks silent |
| Each server watches its successor with timers | no client traffic, but a timer on every server's flush path; not built |
| A probe that passes down the write stream | chosen: no connection or timer, and it also finds a broken link between two members |

Each member reports for how long its successor has sent nothing on their connection since the previous probe. A probe
that is queued behind data therefore is no silence. A paused server is still left after 160 ms.

**The chain reaction.** The log of run 4 shows ten switches per second away from one slow machine, and three seconds
later 500 per second everywhere. A probe is nine messages and a flush six, and the first version also probed two
reserves. Each switch then created up to three chunks, with three new connections each. Now a writer probes only after
four times its mean wait, and probes a reserve only when it is about to switch. That costs 80 ms for each silent reserve,
which placement makes rare: consecutive pipelines share no failure domain.

**Replacements.** The limit of 24 creating writers per client does nothing for 9,000 clients. A writer that still has
half of its reserves now replaces the others after a random 0 to 8 s. The price is one reserve, not two, for that time.

**Followers.** A metadata call that took 150 ms made its client connect to all metadata servers. In run 2 a follower had
900 such connections at once. Since `c6e53bb` a client does so only if the leader's ping is late too, or after 1 s. Its
gain was not measured by itself.

Ten servers per core left no headroom, so the large runs have six per core.

## 2,500 servers on 225 machines

200 machines of two cores with 12 servers each, 25 of one core with four, three metadata servers of eight cores, and 12
generator machines. There are 20 failure domains. The partition cuts off the leader and one domain for 15 or 20 s. The
lost domain has 128 servers. Worst flush waits are in ms.

| Run | Commit | No fault | Partition | Leader killed | Domain lost | Repair | Copies, time at most | History operations |
|---|---|---|---|---|---|---|---|---|
| A, plaintext | `9811239`, before TLS was merged | 532 | 582 | 545 | 737 | 3,621 | 4,877 in 7 s | 94,581 |
| B, TLS | about `618f1a8` | 295 | 1,171 | 565 | 705 | 10,158 | 4,668 in 15 s | 81,458 |
| C, TLS | about `3c9ef3f` | 395 | 934 | 758 | 627 | 11,403 | 3,756 in 16 s | 52,483 |

In each, no stream failed, every byte was read back, no history had a violation, and only the two injected elections
happened. The new leader's view was complete 0.4 to 1.1 s after its election. The median flush took 14 ms in plaintext and
17 ms with TLS. The leader used 1.4 cores in plaintext and 1.7 with TLS, and up to 4 during a failover. Without clients
it used 0.7, on 5,000 heartbeats per second and their answers. Only every fourth is answered since `4d0d52f`. Placement
did not show as a cost: 27,000 chunks were created in about 35 s, with the leader's loop 40% busy.

### Repair

Repair had limits per server only, so all 2,372 survivors began to copy within one second.

- **Wrong guess:** too many reads in flight per server. `3c9ef3f` ran one at a time, with a pause as long as the read.
  Run C shows no gain, because each server makes only one or two copies. It was removed.
- **A window for the whole cluster** (`4d0d52f`) starts at one copy per 64 servers, grows by half each second, and halves
  while the 90th percentile of the heads' commit latency is above twice its baseline plus 20 ms. Chunks with one source
  left, and lease recoveries, bypass it. A fixed cluster-wide rate was rejected because no default suits every network.
  On 240 servers on 20 machines, with 10% of them lost, the worst wait during repair was 1,843 ms with `3c9ef3f` and
  725 ms with the window, and about 340 copies took under 9 s in both. It was not run on 2,500 servers.

### Chunks in one failure domain

In one run on 20 machines the load began when only one machine had registered. That machine's domain was lost 80 s later,
and **16 chunks were missing**. Placement had used the only domain there was, and nothing ever moved those replicas. The
same can follow any restart in which one rack returns first. Since `33ffcc1` a sealed chunk whose replicas share one
domain gets a fourth elsewhere, and the usual surplus rule removes one of the three. Refusing to place such chunks was
rejected because it stops recordings. Two domains count as enough, or a cluster of three racks would copy everything that
it wrote during an outage of one. An open chunk stays where it is until it is sealed.

### Killing a tenth of the servers

With TLS on 20 machines, SIGKILL of 24 of 240 servers held flushes for up to 7.4 and 8.5 s in two runs. About 780 chunks
broke in one second, and there were only 240 switches, so this is not the chain reaction. Creating a chunk cost about
0.1 s of CPU time over all machines. In a profile, half of the servers' Java time was in the interpreter, 14% of the
machine in the compiler and 16% in the thread that accepts TLS connections: each of these processes is two minutes old,
has created about 50 replicas, and owns a sixth of a core.

It reproduces on one machine: 100 servers with TLS on ten cores, one failure domain per core, and 360 feeds. The leader
is killed, and 10 s later one domain. Worst flush waits of separate runs, in ms:

| State | Leader killed | Domain killed | Sockets before the faults, whole machine |
|---|---|---|---|
| `6b372c6` | 569, 848 | 2,212, 2,507 | 15,500 |
| `f9a2053`: preferred successors | 276 | 537 | 6,300 to 8,500 |
| `dbd5229`: a refused report connection is retried once a second | 303, 261 | 373, 498 | the same |

With random members, nearly every chunk opens two connections between servers, at
[10 ms per side](lease-storms.md#why-flushes-waited-for-a-paused-leader) in such JVMs. The options were:

| Option | Verdict |
|---|---|
| TLS session resumption | Saves at most 0.4 ms of the 10. Not built. |
| An ahead-of-time class cache for servers | Class loading was 4 of 261 ms per server in the three seconds after the kill. Not built. |
| `-XX:CompileThresholdScaling=0.03` | Connections 51 to 100 cost 2.8 ms instead of 5.6, but the first 50 cost 14 instead of 9. Rejected. |
| A warm-up of 500 connections at each start | About 5 s of CPU time, and the sockets and heartbeats remain. Not built. |
| Fixed groups of three servers | Fewest connections, but a lost server is repaired from two others. Not built. |
| The leader remembers recent pairs | Lost at a failover, which is when they are needed. Not built. |
| Six successors per server, from two hash rings of which one is replaced every five minutes | Chosen. It has no state, and a failure changes few pairs. |

A successor is used only if it meets every placement rule and costs at most 1.5 times the random choice, so full and
busy servers are still avoided. The price is that a server's chunks of the last ten minutes have a few dozen peers
instead of all.

The second change came from the profile: after a leader's death each server made five attempts to reach it in a second,
and then 2.7 per second, at 4 to 5 ms each on the loop that flushes. It lowered the load while a metadata server is down
from 0.50 to 0.36 of each core. Its effect on the worst wait is within the noise. A restarted metadata server now gets
its reports up to 0.5 s later.

The changed timing made `RepairWindowTest` fail, and the fault was real: depending on the phase of its timer, the window
grew twice before any flush could report on the first copies. It now skips the first growth while there are flushes.

On the 20 machines, the same kill of 24 servers then held flushes for 995 ms, in one run with all these changes.

## 2,500 servers on 80 machines

A repetition on 225 machines was planned, but that many were not available. The run used 80 of four cores, which is 7.8
servers per core instead of 6, with half of the bytes and chunk size, and a partition of 10 s. So it is no exact
comparison with runs B and C. [The first release](figures-of-the-first-release.md#many-machines) has its figures. The wait
during repair fell from 11 s to 569 ms; the shares of the repair window and of the successors in that are unknown.

- **The partition.** Its start cost 1,065 ms, as before, and its end 1,483 ms. The partition ended just as the
  10 s timeout closed the report connections to the old leader, so about 2,400 servers connected to it again, and the
  machines were reconnected over 1.6 s. See [below](#a-reserve-that-answers-late).
- One machine, whose tunnels had been reported as faulty before the run, did not reach the old leader again until the
  next change of the network. That server had been elected again meanwhile, and declared the machine's 31 servers dead
  after 15 s. They returned, after 146 copies.
- The throughput phase followed on the same machines. The machine time ended between its reads and its writes, so
  writes were measured later on machines of one core.

### A reserve that answers late

The partition was repeated in simulated time: 70 servers in ten domains, 180 clients with one feed each, and the leader
and one domain cut off for 10 s. Worst waits of 30 seeds, in ms:

| One-way latency | Before | After |
|---|---|---|
| 1 to 6 ms | 249 to 258 | the same |
| 1 to 12 ms | 366 to 397, and **779 and 1,045** | 366 to 406 |

A writer probes a reserve before it switches, and suspects a member that has not answered after 50 ms. The answer that came a
moment later did not clear that. The healthy reserve then looked no better than the silent pipeline, so the writer waited
for a new chunk, and so for the election, or for the stall timeout of 1 s. The answer now clears a suspicion that only the
probe had caused.

That fits the 1,065 ms, but the large cluster was not run again. The simulation showed nothing at the partition's end. It has
neither CPU time nor TCP's retransmission back-off, so the 1,483 ms remain unexplained.

## 1,000 machines: mostly lost

The plan was to measure throughput on disjoint clusters of 10, 30, 100 and 835 machines at once, and then to run 9,000
feeds on 975 servers through the three faults. The start command reached the machines 90 s after the origin time, so the
throughput windows had passed. The faults, which were to be scheduled once the leader was known, were never injected, and
the machine time ran out before the output was collected. A next attempt should schedule the start, the faults, the
collection and the release of the machines as one step.

What remains is in [The first release](figures-of-the-first-release.md#many-machines): two generators, one history, and a last
status with 975 live servers and no missing or under-replicated chunk. That status showed term 2. Whether the second
election happened at the start or under load is unknown.
