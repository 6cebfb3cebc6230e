# Edits paused for 100 to 237 ms around checkpoints (not reproduced)

Seen in [busy runs](../edit-throughput.md).

**Tried.** Two runs of `bench edits` with 50,000 files, with all processes on four cores of a machine at a load average of 90 to 130.

| Edits per second | Images per server | Longest gap | Longest gap during images |
|---|---|---|---|
| 12,000 for 130 s | 1, of 2 MB | 56 ms | 50 ms |
| 3,000 for 100 s, beside a test suite on the same cores | none | 259 ms | |

A gap of that size thus needs no checkpoint, only contention for the cores, and the checkpoint added none. The image was small and no follower was down, so this does not rule out
a cause in large images or in a follower's return.
