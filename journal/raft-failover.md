# Raft failover and the bridge to the event loop

## Problem

A new leader should serve within 1 s of a kill or a pause, and a busy machine should cause no elections.

## Decisions

Each came from reading JRaft's source. They were measured together, not one by one.

- **Every peer counts as connected.** Otherwise JRaft pings it synchronously, for up to 1 s and under the node's lock,
  in the pre-vote, the vote and the start of each replicator. A paused old leader would delay all three.
- **Election timeout 300 ms plus up to 150 ms.** JRaft's timer is periodic, not reset by a heartbeat, so detection
  takes between one timeout and one timeout plus one period: at most 750 ms, against 900 ms with a 300 ms spread.
- **A leader keeps its role for 1 s without a quorum**, not 270 ms, and a heartbeat may take as long. JRaft's short
  limit serves lease reads, which are not used. The longer limit makes JRaft's leader grant pre-votes while one
  follower lags, so the transport refuses pre-votes at a leader.
- **Shared timers.** Each private JRaft timer wakes a thread every millisecond.
- **JRaft's apply thread waits for the event loop**, one batch of about 256 KiB at most. A queue between them would need
  its own bound, and its own ordering of read barriers, leadership changes and images. Waiting gives all of those, and
  the loop applies a batch before the thread is woken, so no edit waits for the round trip.
- **A leader with a nearly full disk sends `TimeoutNow` itself.** JRaft's transfer restarts leadership in the same term
  when it times out, with entries of the first period still in flight.

## Measurements

Three metadata server processes on loopback, one virtual disk, a 4 MiB image threshold, and open-loop `mkdir -p` edits
over the client protocol from a throwaway driver that also tries every member each 5 ms. The 32-core machine had other
load (load average 10 to 19). The gap runs from the signal to the first acknowledged edit sent after it. One run each.

| Cores | Edits/s | Fault | Gap (ms) | Extra terms |
|---|---|---|---|---|
| 32 | 10,000 | leader SIGKILL, 10 times | 436 to 680 | 0 |
| 32 | 10,000 | leader SIGSTOP, 10 times | 337 to 733 | 0 |
| 2, driver included | 1,000 | leader SIGKILL, 6 times | 643 to 816 | 0 |
| 2, driver included | 1,000 | leader SIGSTOP, 6 times | 446 to 887 | 0 |
| 32 | 20,000 | follower SIGSTOP for 0.4, 0.7, 2 and 10 s | at most 47 | 0 |
| 32 | 20,000 | the leader's log write fails (file size limit), once | 902 | not counted |

Two cores at 10,000 edits/s were saturated: p99 was 322 ms, 6 kills caused 6 elections and no others, and a restarted
member needed about 25 s to load and catch up. That run timed out before it printed its gaps.

On 32 cores, 20,000 edits/s had a p99 of 28 ms, and 80,000 edits/s were sustained for 13 s at a p99 of 104 ms.

## Split votes

On a full local cluster (nine processes, load average 55 to 70 from other work), one Java client made a directory each
millisecond, and the gap was its longest call. In the first run one of 12 failovers split the vote and took over 1 s:
JRaft grants the pre-votes of two members that time out together. `PreVoteArbiter` now lets only one of them pass.

| Version | SIGKILL, 6 times (ms) | SIGSTOP, 6 times (ms) | Split votes |
|---|---|---|---|
| without the arbiter | 644 to 1,027 | 344 to 849 | 1 |
| with it | 600 to 900 | 368 to 840 | 0 |

The arbiter withheld pre-votes in the second run (8 log lines), but one run each is too few to measure its gain.

## A thread for the sockets of peers

One cold start on a saturated machine had two extra elections. Incoming Raft messages shared four I/O threads with 11,500
handshakes and the reports. That is the suspected cause; the elections were not reproduced.

| Option | Result |
|---|---|
| A second port for Raft | Not built: every address, firewall rule and membership record would need it. |
| Telling peers by their IP address | Not built: it fails on loopback and behind NAT. |
| Moving a socket after it has authenticated | Not built: gRPC's handlers are bound to their event loop by then. |
| A marker byte before the TLS handshake | Chosen. The accepting thread reads it, and registers the socket with the peers' thread. |

Accepting stays on a thread that also performs handshakes. By reasoning, a thread of its own would admit all sockets at
once, and they would evict each other at the limit of 2,048 unauthenticated ones. So a peer's first connection can still
wait in the listen backlog.

Fourteen cold starts of three full-size servers with 9,000 writers then took one term each. In four of them some or all
of the emulated chunk servers were absent.
