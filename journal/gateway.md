# HTTP gateway

## Library and threads

The options were Netty's HTTP codec, which was already a dependency, and Jetty. Only Jetty was built. On Netty,
back-pressure, `100 Continue`, pipelining and idle timeouts would have been our own state machines. With Jetty and a
virtual thread per request, a handler is a blocking loop over the blocking client, and back-pressure is the absence of a
read. All requests share one client, so its buffer limit bounds them together.

## What ffmpeg 5.1 does

- With credentials in the URL it first sends none, with `Expect: 100-continue`. After the 401 it repeats the request
  without `Expect`, and never reads the status.
- A refused upload in real time fails on the connection reset. A refused clip of 222 KB at full speed exits with status
  0. With `-auth_type basic -send_expect_100 1` both report the 409, so the recipes use these.
- It sends `Connection: close`, which allows a body that ends with the connection. A follower could not tell that from a
  failure, so `?follow` is always chunked.

Other clients read the status only after sending their body. So a failed request's body is discarded for up to 2 s if it
has a length, but only for 200 ms or 64 KiB if it is chunked.

An upload never replaces a file: a camera that restarts with the same URL would otherwise remove its own recording.

## Timing

The figures of 0.1.0 are in [figures-of-the-first-release.md](figures-of-the-first-release.md#http-gateway). Small files and
large writes run at about the Java client's rate. There were three gaps.

1. **The first upload after a start** took 0.89 and 0.93 s, against 0.12 to 0.21 s for the next ones. That matters most,
   because ffmpeg can exit before its file exists. The gateway now preloads the client's classes and makes one call
   before it listens: 0.45 s on a new cluster, and 0.30 to 0.35 s after three restarts. The two changes were not measured
   separately, and the builds differed in other commits too.
2. **A 4 KiB range** takes 2.5 to 5.0 ms, against 0.23 to 0.34 ms on a file that the Java client keeps open. The first
   guess was the benchmark's HTTP client, but curl needs 1.8 to 2.1 ms too. On a loaded machine, a request without a
   cluster call took 0.1 to 0.25 ms, a `HEAD` 2.1 ms and a range 3.1 ms, so the cost is the linearizable open. A cache of
   open files would serve replaced files and revoked tokens, and was rejected.
3. **One download** reaches 1.0 to 2.7 GB/s, against 6.2 to 8.8. One thread copies and writes 64 KiB at a time.

### Downloads and ranges, second attempt

Six gateways on one cluster, read in turn four times by a client that discards the bytes:

| Gateway | 64 MiB downloads, GB/s | 1 MiB range, median ms |
|---|---|---|
| before | 1.42, 1.92, 1.88, 1.66 | 6.3, 5.5, 5.5, 5.2 |
| **read-ahead knows where the response ends (kept)** | 1.62, 1.99, 1.70, 1.58 | 4.2, 4.8, 5.5, 4.6 |
| and a buffer of 256 KiB (`ed02965`, reverted) | 1.44, 1.44, 1.38, 1.42 | 4.2, 4.2, 4.3, 4.2 |
| and of 1 MiB | 1.82, 1.87, 1.71, 1.59 | |
| 256 KiB and Reno, through a preloaded library | 2.20, 2.01, 2.02, 1.99 | |
| no buffer: each packet is written from the receive buffer | 1.57, 1.37, 1.32, 1.24 | |

The guess that the copy or the buffer's size limits a download was wrong. The sending thread is busy, but 81% of it is
the kernel, and a third is at the unlock after waking the receiver; the copy is about 14%. A C program that only writes reaches 2.6 to
3.6 GB/s with BBR. Java's sockets cannot select Reno, and it would help on loopback only.

The kept change matters more on hard disks than here: a range used to fetch up to twice its length beyond its end.
Reading that code also showed that each stalled download could hold a block of 1 MiB outside the memory budget.

With compiled code a 4 KiB range takes 2.3 ms and a `HEAD` 2.4 ms. A scheduler trace shows about 30 thread wake-ups per
request, most of them for the call to the leader and its ReadIndex round. Reading speculatively during the open would
therefore gain nothing.

## A planned stop that loses nothing

With `drain.timeout=10s`, plain ffmpeg lost 2 frames at each stop, and more under load. Nothing can recover bytes that are in flight at a reset, so the
gateway must not reset: the default is now 75 s, for 2 s of notice, a segment of 60 s and a late key frame. The cost is a stop of up to 75 s while an endless upload runs.

A longer timeout alone is not enough. Without a load balancer, ffmpeg starts its next segment at the same gateway before the previous file has closed, so the count
of uploads never reaches 0 and the timeout cuts a later segment. The gateway therefore closes its listening socket after the notice. ffmpeg notices
a refused connection, unlike a refused request.

## One grace period per timeout

An idle timeout that expired within 10 s of a pause started again, so regular pauses suspended it. It is now extended once, by the rest of those 10 s.
All timeouts for peers run on one injected clock, so their tests simulate a pause instead of repeating an attempt until the machine is fast enough.
