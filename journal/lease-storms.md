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
| Keep silent connections for longer | After a partition, TCP's retransmission back-off alone can exceed a lease. Not built. |
| A longer first period in every term | Delays every recovery after every failover, and is still a guess. Not built. |
| Expire nobody until half a period has passed in which no session of an earlier term returned, for at most six periods | Chosen. After an ordinary failover all live sessions return within a third of a period, so it adds nothing. |

The same workload then lost no lease, in one run. The reconnects themselves remain: that run's worst flush wait was 30 s,
against 4 to 7 s with 9,000 sessions. The writers share their event loops and cores with thousands of reconnecting
clients, which is the likely cause; a run with the writers on machines of their own would show it.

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
