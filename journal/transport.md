# Socket transport

## Problem

The protocol classes need ordered message connections on an event loop. Data connections carry 1 MiB reads at
GB/s and thousands of 32 KiB flushes a second. Control connections carry several hundred thousand small
messages a second into one metadata loop, from up to 36,000 clients.

## Receiving data frames

- **Netty's merging cumulator** (`LengthFieldBasedFrameDecoder`) copies each read that continues a frame, and
  copies again when a listener has retained a slice. Rejected without measuring.
- **The composite cumulator** avoids the copy, but every checksum and disk write then handles fragments.
- **Chosen:** the connection's buffer is also the channel's receive allocator, so a read appends to the frame in
  place. A large frame gets a buffer of its own length plus 256 bytes, which catches the next frame's prefix.

A slice keeps its whole buffer allocated. With 25-byte packets retained from 64 KiB buffers, an 8 MiB stream
window could pin 20 GiB, so a payload under an eighth of its buffer is copied out. Netty 4.2's default (adaptive)
allocator does not pool buffers above 1 MiB, so the transport names the pooled one.

## Control messages

gRPC's earlier measured limit was 492,000 messages/s per core on a stream, before any hop to the metadata loop.
All sends of one loop iteration therefore travel as one gRPC message. Parsing stays on gRPC's threads. The
variant with one gRPC message per protocol message was not built, so the gain of batching alone is not measured.

Each connection has its own channel. A shared channel would save sockets, but its reconnect back-off hides a
restarted server and its half-open socket outlives the connection that gave up on it.

Dead peers are found by TCP keepalive (60 s), because the kernel of a paused client still answers it. gRPC's
keepalive (240 s) remains for platforms without epoll.

Each pool loop is a bare `SingleThreadIoEventLoop`. A Netty group reports its termination on a non-daemon thread
that lives for a second, which every command would wait for.

## Measurements

Throwaway closed-loop echo between two JVMs (Temurin 25), one loop each, on loopback of a shared 32-core VM with
other load. One run each, counted over 2 s, so read them as magnitudes. The data rows send the same buffer again
and verify nothing.

| Plane | Connections x outstanding | Message | Warm-up | Result |
|---|---|---|---|---|
| control | 1 x 1,024 | 100 B | 12 s | 1,390,000/s |
| control | 64 x 16 | 100 B | 12 s | 650,000/s (225,000/s after 2 s) |
| control | 64 x 1 | 100 B | 12 s | 54,000/s |
| control | 1 x 1 | 100 B | 12 s | 2,600/s |
| data | 1 x 1 | empty | 12 s | 7,900/s |
| data | 64 x 1 | empty | 12 s | 88,000/s |
| data | 64 x 1 | 32 KiB | 2 s | 37,000/s |
| data | 1 x 64 | 32 KiB | 2 s | 66,000/s (2.2 GB/s) |
| data | 1 x 8 | 1 MiB | 2 s | 2.7 GB/s |

- A lone control round trip takes three times as long as a data one. It wakes four threads instead of two.
- 18,000 control connections held 163 MB of server heap, about 9 KB each. 36,000 were not tried: the limit on
  open files was 20,000 per process.
- A new JVM's first control round trip ends 0.77 to 0.94 s after `main` starts (three runs, C1 only). The time is
  spread evenly over loading 3,200 classes. With an AOT cache (`-XX:AOTCache`) it is 0.24 to 0.27 s.
