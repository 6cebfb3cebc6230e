# After the loss of a zone, feeds had no standby left

**Found by** [the third run with 2,500 servers](../where-the-time-goes.md), in which 2,031 of 9,029 feeds asked the leader after a zone was killed.

**Cause.** The servers of a zone fail one by one. A writer whose chunk broke preferred a regular reserve that had not broken yet, also one behind all its standbys. Chunks are used in index order, so that
ended the standbys, and the reserve broke a moment later. Earlier tests cut a zone off in one instant. Standbys also came last in a series of five allocations, each of which a busy leader postponed.

The simulator shows this for up to 7% of the feeds, not 22%. The real run recorded no chunk lists, so the rest is not explained. Its leader was congested for most of the time before the fault.

**Fix.** Standbys count only behind the last regular reserve, and come in the same allocation and edit. After a fault, a regular reserve precedes the standbys only if some follow it.

| Feeds that waited for a new chunk | Before | Only one allocation | Also the standbys' position | Also the order after a fault |
|---|---|---|---|---|
| of 125 on 105 servers, a zone killed within 0.3 s: quiet; with stalls, after a paused rack; with a leader that answers once per second; with that and stalls | 0; 3; 0; 9 | 1; 1; 2; 2 | 0; 0; 0; 0 | 0; 0; 0; 0 |
| of 360 in the nine cases of `DomainLossWriterTest` | 6 | 4 | 4 | 0 |

**Cost.** Every series of reserves brings three standbys. A feed that loses two chunks in a row may continue in a standby, and repair later spreads that chunk over three zones.

**Test.** `DomainLossWriterTest` and `ReservePlannerTest.keepsReserveWithoutEachZone`.
