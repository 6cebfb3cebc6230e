# `accept-data-loss` seemed to cut a recoverable file (no bug)

**Found by** an independent, model-run test of restores with random damage, once: a file stayed in recovery, and `accept-data-loss` cut it from 8,485 to 1,648 bytes.

**Cause.** The test's script. It searched all replicas for the index of each file, by 14 zero bytes and the two bytes of its length. The second packet of this file ended in zeros, and the CRC32C after it began with
the length of another file, so the script damaged that packet too. A run with the same seed and the `file` store showed the same cut, and showed that the packet at offset 1,648 was damaged on all three disks before the restore.

**Fix and test.** None, because 1,648 bytes were the intact prefix.
