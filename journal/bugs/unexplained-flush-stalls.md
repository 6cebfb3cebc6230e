# Flushes stalled for seconds, once in each of several large runs (not reproduced)

Seen in the [reference workload](../reference-workload.md), the [lease storms](../lease-storms.md) and on [many machines](../many-machines.md).

**Tried.** One run of `bench feeds` with 100 feeds for 100 s, on four cores of a machine at a load average of 120. All 10,000 flushes completed, and every byte was verified.

| Fault | Longest flush wait |
|---|---|
| all metadata servers paused for 20 s | 51 ms |
| a chunk server paused for 15 s | 315 ms |
| a chunk server killed for 20 s | 190 ms |

The original runs had up to hundreds of servers, thousands of writers or capped disks. This one had none of those, so it says nothing about causes that need them.
