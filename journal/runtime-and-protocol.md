# One connection abstraction, one event loop per protocol class

## Problem

The same classes must run in production and in a seeded simulator, and a flush may cost 0.4 ms of CPU over three
servers. Nothing was measured before these choices; the reasoning is recorded so that measurements can overturn it.

## Event loops rather than virtual threads

Blocking code on virtual threads is easier to read, but the JDK has no supported way to supply their scheduler, so a
seed would not reproduce a run. The client must also run on Java 17. Protocol classes are callbacks on an injected
`EventLoop`. For the data plane that loop is the Netty thread of the connection, so a packet crosses no thread between
the socket and the protocol logic.

## Streams for the control plane too

Unary gRPC calls and a framed TCP data plane would have meant two abstractions to simulate, with different failure
modes. A throwaway echo test had given 74,000 unary calls per second and core, against 492,000 on a stream. All four
protocols are therefore ordered message connections, and the simulator implements one interface. Timeouts live above
that interface, in the code that the simulator runs.

## Keepalives per connection

A keepalive through every idle and reserved pipeline is three or more streams per feed, times three hops, several times
a second: far more messages than the flushes themselves. A heartbeat on each connection gives the same information,
because a silent hop fails every stream that crosses it.

## One replica per chunk id and server

A failed attempt to create a chunk leaves empty replicas under the index that the retry uses. Three ways out:

- Key replicas by pipeline id as well. Every lookup of a sealed chunk then has to pick among several.
- Use a new index for each attempt. An outage would add empty 16-byte entries to every file at the retry rate.
- Order attempts by (lease epoch, attempt number), and let a later one replace an empty, unfenced replica. Chosen. It
  is safe because a writer reuses an index only when it knows that the earlier attempt was not logged.

## The storage id belongs to the server, not to a disk

With an id per disk, the log would have to track disks, and a pipeline would have to name them before the server picks
one. With an id per server, a lost disk is only a report of removed replicas, and an "absent" answer to a fence. That
answer counts as a member that holds nothing, never as evidence that the chunk is empty, so recovery treats it exactly
as it treats a destroyed server.

## Packets do not name their chunk

A packet carries its file id and file offset under one CRC32C. The writer computes the checksum once, resends the same
bytes to the next chunk after a switch, the servers store them as they arrive, and the reader checks the writer's own
checksum. A misdirected read fails on the file id or the offset.
