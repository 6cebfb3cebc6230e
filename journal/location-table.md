# Location table

## Problem

A metadata server must know 940 M replicas of 312 M chunks in about 13 bytes per chunk, absorb all of them from 2,500
full reports within 30 s, and forget a server's 376,000 replicas without a per-server list.

## Decision

- One `long` per chunk holds three 21-bit slots. A fourth replica goes to a per-file overflow map.
- A slot stands for one report stream, not for a server. A reconnect, a death or a removal retires a slot in constant
  time. A sweep on a worker then clears it and finds the under-replicated chunks in the same pass.
- A closed stream's replicas are presumed to exist until the next stream's last slice. Dropping them at the
  disconnect would turn every restart into a wave of copies.
- Each file's entry refers to the file's immutable extents, so workers never touch the namespace. A deleted file keeps
  its entry until its replicas are gone: 12 M deleted chunks cost no object per replica, and a follower still has them.
- Unsealed, stale, corrupt and unknown replicas are few, and are kept as objects on the loop.

## Options

| option | result |
|---|---|
| Segments that are never copied, updated by CAS | Not built. A growing file needs geometric segments, which by estimate waste a third of their space plus a header each, and overflow and the removal of empty entries need a lock anyway. |
| 256 shards with a monitor each, arrays copied under it | Chosen. Arrays are exact once a file is closed. 1,024 consecutive file ids share a shard, so a sorted slice takes a monitor once per 70 replicas or so. |

## Measurements

A throwaway benchmark applied in-memory slices of 16,384 replicas from 2,500 servers to files of 60 chunks. It leaves
out the network and protobuf parsing. The machine was a 32-core VM that other jobs shared, so the load average is given.

| version | replicas | threads | load average | time |
|---|---|---|---|---|
| one loop per replica | 936 M | 8 / 4 | 9 to 12 | 79 s / 146 s |
| one loop per replica | 46.8 M | 8 | 70 to 86 | 11.0, 8.7, 14.2 s |
| three loops per run (alternating with the row above) | 46.8 M | 8 | 70 to 86 | 4.2, 4.8, 9.0 s |
| three loops per run | 936 M | 8 | 50 to 85 | 63 s |

The table takes 9.3 bytes per chunk. Creating the entries of 5.2 M files takes 1.3 to 1.5 s, on the loop, after an image
is loaded.

The first version was expected to need about 100 ns per replica and thread, and needed 670 ns. It scaled almost linearly
from 4 to 8 threads, which speaks against lock contention. The likely cause, not confirmed by a profile, is five
dependent cache misses per replica: key, value, entry, array header, word. Splitting a run into a lookup loop, a load
loop and an update loop lets the misses of different replicas overlap, and is about twice as fast. Transparent huge pages
gave 11.9 s against 13.1 s for 93.6 M replicas in one pair of runs, which is within the noise.

These figures miss the 30 s target. [cold-start.md](cold-start.md) continues with real processes, pages of files and
merged slices.
