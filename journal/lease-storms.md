# Lease storms

## Problem

A pause of the metadata servers must expire none of 9,000 live sessions, and the death of all of them must settle
within 5 s of their expiry. `bench leases` measures both with 10 s leases. Servers and clients shared 16 cores of a busy
machine, unless a run says otherwise.

## What held without a change

9,000 writers lost no lease through a 20 s pause of the leader and then of all servers, with and without TLS. After their
death, with replicas of different lengths and versions, all files closed within 3.6 s of the first expiry.

A first attempt on one virtual machine of 8 cores saturated it, and three sessions expired before all had started. That
run's logs were lost, so its cause is not established.

## Reconnecting takes longer than a lease

With 36,000 sessions on 14,400 connections, the pause of all servers failed 2,542 of the 9,000 writers. Their sessions
expired from 14 s after the new leader started. A client replaces a connection that is silent for 5 s, and probes every
server, so the resumed servers met up to 43,000 connection attempts, and their accept queues overflowed. The lease clock
ran meanwhile, because the leader had its quorum.

| Option | Verdict |
|---|---|
| Keep silent connections for longer | After a partition, TCP's retransmission back-off alone can exceed a lease. Built later, with the kernel's help: see below. |
| A longer first period in every term | Delays every recovery after every failover, and is still a guess. Not built. |
| Expire nobody until half a period has passed in which no session of an earlier term returned, for at most six periods | Chosen. After an ordinary failover all live sessions return within a third of a period, so it adds nothing. |

The same workload then lost no lease, in one run. The reconnects themselves remained: that run's worst flush wait was 30 s,
against 4 to 7 s with 9,000 sessions.

## Why flushes waited for a paused leader

The suspects were exhausted reserves and a storm of connections. These writers fill no chunk, so they need no reserve.
Counting the machine's connection attempts and accept queue overflows per second, beside the flush waits, showed the
storm. Waits rose to 3 s exactly while the clients connected to both followers. With all servers paused there were waves
of up to 17,500 attempts per second every 5 s, and 24,000 overflows per second. After the resume, waits reached 18 s and
**2,975 of 9,000 streams lost their lease**, so on a busy machine the rule above was not enough with TLS.

**Wrong guess: cryptography.** Two new JVMs that open connections one after another spend this CPU time on each, per side:

| Connections | gRPC, plaintext | gRPC, TLS | Data plane, TLS, first compiler only |
|---|---|---|---|
| 2 to 50 | 16 ms | 21 ms | 10 to 12 ms |
| 501 to 1,000 | 7 ms | 9 ms | 2.5 ms |

BoringSSL's handshake is 0.4 ms of that. The rest is cold code and its compilation. Session resumption and cheaper
certificates were therefore not built; the remedy is fewer connections, at other times, on other threads.

| Change in `6b372c6` | Reason |
|---|---|
| `TCP_USER_TIMEOUT` of 5 s, and otherwise 30 s of silence | The kernel of a paused server acknowledges pings, and a partitioned one does not. That removes the objection to keeping connections. Report connections get 10 and 60 s, which spares a resumed server all full reports. |
| A renewal searches after a random delay, one server at a time, with back-off | It has most of a lease timeout to spare. Other calls still search everywhere at once. |
| A server announces its election to clients that it refused | Followers get one ping per second from a waiting client instead of up to 20. |
| Metadata calls have their own loop | A handshake no longer runs between a flush and its acknowledgement. |

These four were measured only together. Each cell is the worst flush wait of one run, on 16 cores of a shared machine.

| State | 9,000 writers, TLS | 36,000 sessions |
|---|---|---|
| before | 18 s, 2,975 leases lost | 30 s (earlier run) |
| before, with the generator options below | 23 s, 793 leases lost | |
| `6b372c6` and soon after | 2.1 s (every 20th writer) | 11.7 s (every 20th writer), 1.6 s |
| `ee67439` and the generator options | 442, 952, 567 ms | 608, 264 ms |

- **`ee67439`.** Clients still made about 2.5 attempts each for a paused leader. A call kept its age when it moved to the
  new leader, so the search went on until that leader had answered. For 9,000 writers the attempts fell from about
  25,000 in 27 s to 13,500 in 6 s, which is the expected 1.5 per client.
- **Generator options.** After the resume, second-tier compiler threads had 45% of the 16 cores, and the writer processes had
  G1 pauses of up to 0.57 s. They now run with ZGC and the first compiler. The second row shows that this alone gains nothing.
- **Not explained:** the 11.7 s. About one writer in 13 was affected, which is the share of one process, and all of them
  resumed together. The repetition with safepoint logs did not show it, and neither did any later run.

While all servers are paused, attempts on the followers still overflow their accept queues, and a resumed follower
first works through up to 4,096 abandoned sockets. With the writers on [machines of their own](many-machines.md), a 20 s
pause of all metadata servers gave a worst wait of 446 ms, against 259 ms without a fault.

### The rest is the run queue

The worst wait per second was sampled beside each thread's `schedstat`, with 9,000 writers, TLS, and pauses of 10 and 12 s.
While all metadata servers were paused, waits were no longer than without a fault. They rose only while clients reconnected,
which takes about five more of the 16 cores, of which 12 are busy anyway. The writers' flush threads then spent three
times as long in the run queue as on a core.

Part of that was the benchmark's fault. Linux divides CPU time among sessions. Each server had its own, and the six
writer processes shared one. Now each has its own too. One run each, in ms:

| Writer processes | No fault | Reconnecting to a new leader | All servers paused | Reconnecting after that |
|---|---|---|---|---|
| one session | 202 | 509 | 150 | 565 |
| a session each | 124 | 221 | 86 | 181 |

## A failover in the middle of the recovery

The sessions of writers that die together expire over about 2 s. A leader that is killed in that interval has logged only
some of the expiries, and its successor gives the others a full period. Each file still closed within 1.3 s (2.0 s in a second run) of its own
expiry, but the last one closed 12.4 s after the first expiry. Logging which sessions are nearly expired would carry the
clock across terms. It was not built: the renewals of such sessions would have to be logged too, and a standby recorder
does not wait for an expiry.

## Renewals

Every renewal waited for a read barrier, so the 3,600 renewals per second of 9,000 sessions kept barriers running. The
lease clock already passes one every 100 ms. A renewal of an open session now succeeds at once if such a barrier began
within the last 200 ms. A refusal still needs its own barrier. The gain was not measured by itself; JRaft's read thread
had 5% of the leader's samples before, without the network threads' share.

## Limits

These three came from reading the code, not from a failed run.

- Sessions were unbounded. The limit of 100,000 is checked when the edit is applied, so all members agree.
- Clients could use up a leader's file descriptors. It would then stop at its next log segment, and so would each
  successor. Clients now get three quarters of them. With 20,000 descriptors per process, 36,000 sessions had to share
  connections in these runs.
- A ping carried no token, so the probes of 9,000 clients counted against the 2,048 unauthenticated sockets.
