# Baseline

Commit `8cbf0883987abb69c46a622a9ca651d026589184` is the first that runs the main job end to end. Later versions are
measured against it. Its default store is a file per replica, and nothing in it is tuned.

Everything was real: 3 metadata and 6 chunk server processes, and the load generator, pinned to 16 of the 32 vCPUs of
an AMD EPYC KVM guest, on loopback, with one virtual disk (ext4) for all. Chunks were 8 MiB. One run each. **The machine
was not quiet:** builds and tests held its load average at 30 to 50, partly on the same cores and the same disk, so the
waits and the CPU times are upper bounds. [figures-of-the-first-release.md](figures-of-the-first-release.md)
has the baseline again, alternated with a later commit.

```sh
bin/leasefs bench feeds --feeds 500 --flush-size 32KiB --chunk-size 8MiB --duration 130s \
  --fault 10s:kill-leader --fault 35s:pause-leader:20s --fault 70s:kill-chunk-server --fault 100s:pause-chunk-server:20s
```

| 500 feeds of 32 KiB/s, wait in ms | p50 | p99 | p99.9 | worst |
|---|---|---|---|---|
| no fault (a separate run of 60 s) | 5.0 | 22.9 | 48.2 | 86.7 |
| leader killed | 8.6 | 32.0 | 46.8 | 52.7 |
| leader paused for 20 s | 4.9 | 21.8 | 34.6 | 157.8 |
| chunk server killed | 6.1 | 64.9 | 159.4 | 204.5 |
| chunk server paused for 20 s | 7.4 | 1,053.7 | 3,893.2 | 4,407.3 |

No stream failed, and all 3.96 GB read back correctly. A feed used 4.7 chunks without faults and 8.5 with them. Without
faults the servers spent 4.9 ms of CPU per flush and held 1.8 GiB; the client spent 0.58 ms.

Two things stand out. A paused chunk server stalled some feeds until the 4 s silence timeout of their connection, which
the simulator's timings had not shown. And the CPU per flush is twice that of HDFS.
