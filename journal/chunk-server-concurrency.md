# Ordering and backpressure in the chunk server

## Problem

A fence must never race with a packet, an old leader's deletion must not land after a new leader was told that none
is pending, and memory must stay bounded, all without a thread per stream and without reads delaying flushes.

## Ordering

Packets, commands and reports share one event loop, and disk work leaves it as tasks. A fence ends the write stream
in the same turn of the loop in which it starts, so it needs no lock. Sharding chunks over several loops would scale
further, but a connection carries many chunks, so most packets would pay a hop. Not built; the disk limits first.

Operations on one chunk queue behind each other. A copy joins that queue only for its installation. Queueing the whole
copy would make a fence wait for a rate-limited transfer. Instead the installation checks that no later fence or
seal has superseded it, and a deletion or a new term cancels the copy.

A report connection queues chunk ids, not reports, and sends no other message while an id is queued. That one rule gives
every ordering that the protocol asks for (changes before copy results, term acknowledgements and digests), and a slow
receiver costs one entry per chunk.

## Backpressure

Pausing every connection above the memory limit can stall a cycle of servers, since each is upstream of others. Only
writers' connections are paused. Forwarded packets are bounded by the heads' limits, but many heads can target one slow
server, so a stream fails at three times the limit. A paused connection does not count silence.

## When a disk has failed

Failing a disk on its first error turns one bad sector into hours of repair, and makes its replicas count as
destroyed in a lease recovery. So an error fails one replica, and makes the next check rewrite the state file. Ten failed
checks in a row, 5 s, fail the disk.

## Known gaps

- A stalled disk is not detected here. The writer's timeout moves it on, but the server keeps offering that disk, and a
  command that waits for it delays the acknowledgement of a new term.
- A paused downstream server holds a head's buffers until writers close those streams or 4 s of silence pass. If that
  reaches the limit, the head's other writers wait too.
- Start-up reads every open and stale replica before it listens.
- Read buffers are bounded per connection (16 requests), not per server.
