# What the fixes of 0.3.0 cost a flush

`leasefs bench feeds --feeds 100 --duration 30s` records 102 MB/s on a temporary cluster of three metadata servers and six chunk servers.
It ran alternately with 0.2.0 and with `afd30115`, on one otherwise idle AMD EPYC virtual machine of 32 cores. The later fixes are not included.

| Run | 0.2.0: p50, p99, max in ms | `afd30115` | Servers' CPU per flush in ms: 0.2.0, `afd30115` |
|---|---|---|---|
| 1 | 623, 8,880, 14,746 | 5.5, 34, 67 | 27.2, 20.3 |
| 2 | 4.5, 52, 136 | 4.4, 32, 54 | 17.0, 17.7 |
| 3 | 7.7, 75, 185 | 7.4, 84, 251 | 17.6, 16.1 |

The first run of 0.2.0 was also the machine's first, and its cause was not examined. The others differ by less than the runs of one build.
The comparison includes the other changes since 0.2.0, so it shows no cost of a single fix. The disks were nearly empty, so it also omits
the [second write](bugs/random-deletions-refused-flushes.md) of a disk that is over 30% live.

## The later fixes

The same command ran alternately with `3f8edbee` and `74f5f76c`. Between them, the flush path gained a few comparisons in the limit on bytes in transit, and heads report
their idle streams.

| Run | `3f8edbee`: p50, p99, max in ms | `74f5f76c` | Servers' CPU per flush in ms: `3f8edbee`, `74f5f76c` |
|---|---|---|---|
| 1 | 6.0, 118, 419 | 14.7, 1,101, 4,000 | 22.1, 31.2 |
| 2 | 6.7, 154, 568 | 6.3, 197, 498 | 26.4, 23.3 |
| 3 | 5.2, 37, 67 | 9.7, 1,156, 1,986 | 20.5, 30.5 |

Two runs of the later build had stalls of seconds. In the first, the virtual CPUs waited 45 s for the host, and in the other only 2.5 s. A reading of the change found no cause,
and one run of 0.2.0 above was worse, so these runs neither show nor exclude a cost. A second comparison, with `30823ce6` first in each pair, did not repeat the stalls:

| Run | `3f8edbee`: p50, p99, max in ms | `30823ce6` | Servers' CPU per flush in ms: `3f8edbee`, `30823ce6` |
|---|---|---|---|
| 1 | 4.8, 31, 50 | 6.2, 60, 172 | 18.2, 21.9 |
| 2 | 4.7, 33, 57 | 4.2, 28, 61 | 18.4, 17.0 |
| 3 | 3.9, 27, 63 | 4.2, 31, 50 | 16.0, 17.4 |
