# The event loop of a server with twelve disks

**Problem.** One loop ran the pipelines of all disks, and saturated at 410 MB/s with TLS. Twelve disks with a journal take about 1,000 MB/s.

| Option | Result |
|---|---|
| A loop for each disk or group of disks | Not built. One connection carries the chunks of all disks, so its socket needs a loop of its own and each packet a thread switch in any case. The replica table, reports, term changes and the memory limit would all need a protocol between loops |
| Netty handlers on two threads | Not built. It would copy every byte on the server's loop, and could not run in the simulator |
| **Sockets on other loops, and the protocol on one** | Chosen. A packet and a fence still share one loop |

`OffloadingNetwork` wraps any `Network`, so the simulator's servers with several disks use it too. A server has one socket loop per three
disks, and none with fewer, because a single disk cannot saturate the loop and each switch costs a wake-up.

With three servers of twelve directories on a tmpfs, TLS, and 262 MB/s of 1 MiB flushes per server, on a busy machine, one run each:

| | The server's loop | Socket loops, in sum |
|---|---|---|
| before | 54% | |
| four socket loops | 12% | 45% |

**What the second thread broke.** The transport allows 256 small frames before a grant is verified. With the verification on another thread,
a client that opened many streams at once would have exceeded that. An unauthenticated connection now decodes a frame only after the
previous one was handled. The queue between the loops also needed a bound: above 32 MiB in all, each connection waits for its last message.

## At 1,000 MB/s

`bench feeds --feeds 955 --flush-size 1MiB` ran against three servers of twelve directories with TLS, on 32 idle cores, for 10 s after 10 s of warm-up.
Disks and journals were on a tmpfs, so no device was modelled. Old and new alternated three times. The new build also has the journal.

| | p50, ms | p99 | Worst |
|---|---|---|---|
| one loop, shared log | 5,829, and two runs did not drain | 15,049 | 15,868 |
| socket loops, journal | 96, 14, 12 | 953, 51, 59 | 1,146, 228, 107 |

The first run of each build used far more CPU than the later two. That was not traced.
