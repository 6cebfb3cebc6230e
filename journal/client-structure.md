# Threads, memory and retries in the client

These choices were made by reasoning about the costs. Only the chosen option was built, and measured at the end.

## Who copies the bytes

A flush should cost one copy and one thread hop, and a bulk copy should not be limited by the event loop. Handing every
write to the loop would need either a second copy or a wait per write. So the caller's thread copies into pooled direct
packets and computes their CRCs, under one short lock per stream (`WriteBuffer`); the last packet stays unfinished until
the flush marks it. A call that finds no memory is queued and later copied by the loop, which has time then, because the
pipeline is the bottleneck. Reads are symmetric: the loop verifies, and the caller copies out of the receive buffers.

## A client-wide budget can deadlock

Streams that are written but not flushed each hold an unfinished buffer, and together they can hold the whole budget
while the one application thread is blocked in another write. A linger timer per stream would fix that, but adds a sync
on three servers to every feed that flushes less often than the timer. Instead, unfinished buffers are sent only while
somebody waits for the budget. This, and a cancelled write, are the only sources of empty flush packets.

## Edits go only to a confirmed leader

Sending an edit to each server in turn makes every timeout an unknown outcome, even with all servers down, because a
closed connection does not say whether the request arrived. The client pings all servers in parallel and sends calls
only to one that answered as the leader. That costs one round trip at first use and after a failover. An idle client
sends only renewals, on one connection; pings start when a call is 150 ms late.

A create with an unknown outcome may have granted a lease that the session's renewals would keep forever. Replacing the
session does not help while other writers use the old one. So that edit is retried in the background under its request
id, and its lease is abandoned. The price is that it can take effect after the caller got the error.

## One observer for length, location and following

Polling the heads and discarding their answers at every new chunk list never finishes if answers take longer than the
poll interval. `FileObserver` watches instead, and keeps the views of a chunk for as long as the lists show it as open.
All of them postdate the start of the call, which is what linearizability needs.

Every cached extent, sealed ones too, is cut at a length that was visible in its own epoch. A sealed extent can reach
past the last flush point, recovery cuts it there, and an append then puts other bytes at those offsets.

## First measurements

Real processes on loopback: 3 metadata and 6 chunk servers on one disk of a 32-core VM, whose load average was about 70
from other work. The rates are therefore lower bounds, and the CPU times say more. One stream, 1 GiB files, three files
in each of two runs; CPU times are from the second run and leave out its first file, which includes JIT compilation.

| operation | MB/s | CPU s per GiB, caller | CPU s per GiB, client loops |
|---|---|---|---|
| write in 1 MiB calls, then close | 107 to 221 | 0.16 to 0.23 | 0.9 to 1.0 |
| cached read in 1 MiB calls | 368 to 1,138 | 0.14 to 0.18 | 0.5 to 0.6 |
| cached read in 8 KiB calls | 574 to 1,255 | 0.15 to 0.18 | 0.6 |

A stream uses one loop, so these costs cap it near 1.1 GB/s for writes and 2 GB/s for reads. The loop is the limit for a
single reader; spreading its blocks over several loops has not been tried. The write loop's time includes the copies of
writes that were pushed back.

## Repeating a ping

Two simulator seeds expired a live client's session while one ping to the restarted leader stayed unanswered. The first
diagnosis was a half-open connection, and the client began to repeat unanswered pings. That diagnosis was wrong: no
test of it failed without the change, and the trace showed a fault sequence holding back the connection's reset, which
was an error in the simulator. The change stays, because real TCP does not retransmit a ping that a host acknowledged
before it lost power. The simulated network does not model that case, so the test only counts the pings.
