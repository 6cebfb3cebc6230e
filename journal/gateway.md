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

The current figures are in `docs/performance.md`. Small files and large writes run at about the Java client's rate.
There were three gaps.

1. **The first upload after a start** took 0.89 and 0.93 s, against 0.12 to 0.21 s for the next ones. That matters most,
   because ffmpeg can exit before its file exists. The gateway now preloads the client's classes and makes one call
   before it listens: 0.45 s on a new cluster, and 0.30 to 0.35 s after three restarts. The two changes were not measured
   separately, and the builds differed in other commits too.
2. **A 4 KiB range** takes 2.5 to 5.0 ms, against 0.23 to 0.34 ms on a file that the Java client keeps open. The first
   guess was the benchmark's HTTP client, but curl needs 1.8 to 2.1 ms too. On a loaded machine, a request without a
   cluster call took 0.1 to 0.25 ms, a `HEAD` 2.1 ms and a range 3.1 ms, so the cost is the linearizable open. A cache of
   open files would serve replaced files and revoked tokens, and was rejected.
3. **One download** reaches 1.0 to 2.7 GB/s, against 6.2 to 8.8. One thread copies and writes 64 KiB at a time. A larger
   buffer is the next thing to measure.
