# Tiny files left an unbounded backlog of seals

**Found by** [a measurement of `bench files`](../disks-without-an-ssd.md#tiny-files).

**Cause.** A close does not wait for its seals. A journal takes thousands of files per second, and a modelled hard disk syncs 50. In the test, 16 writers left
14,719 seals after one second. A new leader's term waits for all of them.

**Fix.** While 256 seals of streams that are no feeds wait for a disk, the first write of each such stream waits for the end of one seal. Streams that flush go
first, because they may be new feeds. Delaying the creation instead would also delay the reserves of feeds, whose pace is not known by then.

**Cost.** After a burst of 256 per disk, small files are created at the rate at which the disks seal them: 59 per second on six modelled hard disks without an SSD, where 0.4.0 showed 219 for 20 s. Clients of release 0.3.0 state no pace, and are not slowed.

**Test.** `SealBacklogTest`.
