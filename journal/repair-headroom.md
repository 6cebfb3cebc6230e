# Repair in a full or unstable cluster

All runs here are real processes on loopback, with disks of 512 MiB on a tmpfs and chunks of 1 MiB.

## Repair took the last free byte

Ten racks at 88% lost one. Repair copied while a target had room for one chunk, which is also the writers' condition, and then took whatever
deletions freed. 16 of 16 feeds failed within 30 s.

| Option | Result |
|---|---|
| A floor on each target alone | Rejected without a run. Repair takes what a deletion frees above one server's floor, while feeds drain the others, so the total still falls |
| The drain's rule: a floor in total and on the three emptiest servers | Rejected without a run. It refuses the copies to one new, empty server, which is the operator's remedy |
| **A floor on the target, and on the space that chunks can use** | Chosen. A server with over a third of that space has bytes that no chunk can reach, so it is exempt from the second rule. 0 of 16 feeds failed in 90 s, 194 chunks kept two replicas, and the free space stayed level |

- **The size** is two hours of ingest, because files that roll over together expire together. The cap of 5% keeps repair running where the retention is short.
- **That run had only the minimum of 8 chunks per server**, although its ingest called for 5%. The heartbeats' write rate had always been 0, since nothing
  updated it. No test had read the value. One does now.
- **Repair still purges the trash.** With retention, the trash fills all free space down to the purge threshold, so repair would never start. The threshold rises
  to the headroom while repair waits for space. It is a level, not a request, so a wait that no purge can end does not empty the trash.
- **A last replica ignores the headroom and a pause.** So does a copy that a close waits for, since a standby recorder waits for that close.
- **The forecast** counts the trash as free and leaves repair out. It has no alert of its own: on a shared file system other programs would raise it. It is
  too early while a new journal grows to its size, which made a test with shrunken disks predict 705 s in place of 1,700.

## Two flapping servers stopped repair

The view needed every member live at one instant. With two servers that restarted in turn after a failover, there was no copy and no delete in three
dead-server timeouts. Now each member must be live once in the term, which is what P6 says: its report stays in the index until the next is complete, as it
does after the view has latched. In the same run, deletes began before the dead server was declared, and copies right after.

- Flapping servers also counted toward the partition hold, so two of them and one dead server of seven would have delayed its repair. They now count only
  after half of the dead-server timeout, which is still before a real partition has any server declared dead.
- Only the leader counts outages. A follower's counts would survive a failover, but would include its own isolation.
- An unstable server ranks low and is not excluded, because three servers that all restarted three times must still record.
- Not built: a server that is slow in CPU but not on its disks is not named. The gaps between heartbeats also show the leader's own load.

The simulator catches four planted mistakes for these rules within 2 to 19 seeds.
