# Intermittent disk errors might start an eviction at each error

**Not reproduced.** A model-run review suspected it by reading.

**Tried,** on real processes: three servers, each with one full and one almost empty disk, and 10 trash entries. For 60 s, a share of the calls on one empty disk returned EIO.

| Share | The disk | Entries left |
|---|---|---|
| 10% | stayed in service | 10 |
| 20% | left service and returned three times | 10 |
| 30% | never loaded again | 0, purged 20 s after it left |

The last row is one long outage, after which fewer than three servers have room, so the early purge is the documented one. A cluster that is nearly full without the errors was not tried.
