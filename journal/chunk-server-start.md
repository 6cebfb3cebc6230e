# A chunk server's start

## Problem

After SIGKILL a full server took new chunks after 6 to 8 s, against a target of 5. A server with twelve full disks needed 32 s. On virtual
machines with 2 cores and a capped disk, a server listened after 17 s, although its store loaded in under 1 s.

## Method

`bench restart` gives the disk's time, in simulated time. For the processor's time, a throwaway program wrote checkpoints of 375,000
replicas and 23,000 empty segments per directory on a tmpfs, and a real server with TLS started on them until it listened. Other programs
kept that machine's 32 cores busy, so the steps below give processor seconds, and they only rank the causes.

## An empty server

`strace` shows five syncs before the server listens: two of `state`, one of `log/` and one of each checkpoint. It also writes 3.2 MB of
native libraries to the temporary directory, without a sync. That is 0.1 s of a capped disk, so the disk's writes do not explain the 17 s.
The rest is the JVM: 5,700 classes, and their compilation.

| Change | Processor seconds |
|---|---|
| before | 3.8 |
| an ahead-of-time cache alone | 3.0 |
| the key is read without Bouncy Castle, alone | 2.6 to 2.8 |
| both | 1.9 to 2.3 |
| and one iteration for Netty's key store in memory, instead of 10,000 | 1.6 to 2.0 |

- Netty parses a PEM key with Bouncy Castle if that is on the class path. Its jar is signed, so the JVM verified it and could not cache its 800 classes.
- With ZGC, JDK 25 caches classes but no heap objects, so every lambda is still linked at run time. Picocli's classes are not cached either.
- On the virtual machines the old start used 8 processor seconds, and waited for the rest with little resident memory, while 144 machines
  started a JVM at once. Page faults on the host would explain that, but were not measured.

## Full disks

The twelve disks already loaded in parallel. The time went elsewhere.

| Cause | Change | Gain |
|---|---|---|
| A replica was parsed as a message, packed, and unpacked three times. The one collector thread stalled the loaders | A checkpoint stores the packed form, and the scans read it in place | the load of twelve disks: 9 to 11 s, then 2 to 3.5 |
| 4.5 million replicas entered the table one by one, in no order | They are sorted in parallel, and appended as whole pages | 17 s, then 4.3 |
| The test for `spare` listed the directory a second time | It opens the file | 1.2 s in the model; a real directory would be cached |
| The model charged a second read of the checkpoint and of the replayed packets | It has a page cache that starts empty | 0.3 to 0.4 s; this corrects the measurement only |

## Result

Five starts of `bench restart` need 1.9 to 3.1 s of the disk, down from 3.4 to 4.7. The processor's part is from three alternating starts of
`64df95c` and of this work, on an idle AMD EPYC machine, with the directories on a tmpfs:

| Full disks | Cores | Seconds until it listens, before | After |
|---|---|---|---|
| 0 | 2 | 2.19, 2.08, 1.89 | 0.91, 1.03, 1.09 |
| 0, without the cache | 2 | | 1.42, 1.33, 1.17 |
| 1 | 2 | 4.68, 4.36, 4.61 | 1.71, 2.07, 2.04 |
| 1 | 8 | 4.06, 3.59, 3.99 | 1.63, 1.85, 1.76 |
| 12 | 8 | 14.1, 14.3, 15.3 | 4.5, 4.4, 3.7 |

The sum of both is an estimate, because no start was timed on a real hard disk, and the JDK and the jars were cached. A server with one full
disk takes new chunks and serves all reads after 3.5 to 5.0 s on 8 cores, and after up to 5.2 s on 2. With twelve it needs 5.6 to 7.6 s,
which **misses** the 5 s for new chunks and meets the 15 s for reads.

A server with the default heap also started on 6.36 million replicas, which is above the limit at which it stops taking new ones.

Listening before the load ends was not built: every answer about an absent replica would need a third state.
