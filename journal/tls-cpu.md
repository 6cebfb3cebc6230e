# CPU time per byte with TLS

## Problem

A chunk server may have two cores, and it decrypts and encrypts every byte that it stores. [security.md](security.md) found that
the cipher explains only half of what TLS adds to a read, and did not profile the rest.

## Profile

async-profiler 4.1 sampled three chunk servers and the client under `bench streams --streams 2`, on loopback with a tmpfs. The
machine was busy, so only the shares count. They are percentages of the samples without the JIT compiler, before any change.

| | Server, cached read | Server, write | Client, read | Client, write |
|---|---|---|---|---|
| BoringSSL, mostly AES-GCM | 13 | 12 | 11 | 11 |
| the kernel's sockets | 28 | 19 | 19 | 20 |
| the kernel's files | 20 | 19 | | |
| copies into and out of BoringSSL | 9 | 7 | 5 | 8 |
| Netty's `SslHandler` and its write queue | 14 | 8 | 9 | 14 |
| the copy into `ReceiveBuffer` | 1 | 5 | 11 | 1 |
| the copy from or to the caller | | | 8 | 6 |
| CRC32C | | 3 | 5 | 2 |
| zeroing new allocator chunks | | | | 6 |

The cipher is an eighth of the time, and the kernel up to a half. The largest share that is neither a copy nor the cipher was
Netty's: it gave each TLS record of 16 KiB a buffer, a promise and an entry in the write queue, so 64 of each for one read response.

## Options

One data connection on loopback, without disks or checksums. The figures are the CPU time of the sending and the receiving
thread, in µs per message. All variants took turns in one JVM on that busy machine, and each figure is the median of 30 turns.

| | 1 MiB | 40 KiB | 4 KiB |
|---|---|---|---|
| no TLS, which is the cost of the kernel's copy | 237 / 193 | 17.3 / 15.2 | 12.7 / 14.6 |
| TLS, before | 592 / 508 | 27.3 / 27.1 | 15.4 / 17.3 |
| one ciphertext buffer per message (kept) | 476 / 466 | 25.3 / 27.6 | 15.5 / 17.0 |
| socket reads of up to 128 KiB instead of 64 (kept) | 559 / 480 | 25.9 / 26.0 | 15.4 / 16.8 |
| decrypting straight into `ReceiveBuffer` | 573 / 458 | 26.3 / 25.0 | 15.2 / 17.2 |
| all three | 470 / 448 | 24.2 / 23.2 | 16.1 / 17.2 |

The profile of a read puts the cipher at about 170 µs per MiB, so the floor is near 410 / 360 µs. The sender went from 1.45 to 1.15
times that floor, and the receiver from 1.4 to 1.3.

Decrypting into `ReceiveBuffer` gained far less than the 11% that the profile suggested. That share is probably the cache misses of the
destination, which move to BoringSSL's own copy. It also needs a subclass of `SslHandler` that drives the engine, so it was dropped.

## The whole product

`bench streams --streams 2` with three chunk servers and a tmpfs, in three alternating pairs on an idle machine of 32 cores. The
figures are core-seconds per GB, and a write's include three replicas.

| | Before | Both kept changes |
|---|---|---|
| read, servers | 2.04, 1.21, 0.93 | 0.98, 1.02, 0.87 |
| read, client | 1.43, 1.15, 0.99 | 1.04, 0.97, 0.93 |
| write, servers | 9.3, 10.5, 7.4 | 7.6, 6.7, 9.6 |
| write, client | 2.01, 2.26, 1.49 | 1.53, 1.32, 1.91 |

The medians fell by 16 to 24%, but the ranges overlap, so these runs do not prove the gain. They had 8 s of warm-up, and the host
withheld CPU time from three of them.

## Left

- In a later profile a bulk writer spent 18% of its time on new allocator chunks, which the pool frees whenever the window drains.
  A recording's batches are at most 128 KiB.
- A cached read copies the file with `pread`, which is a fifth of the server's time. Encrypting from the mapping would turn a disk
  error into a crash. Kernel TLS would remove this copy and BoringSSL's, and was not tried.
