# A damaged last packet looked like a torn write

**Found by** a model's reading of the chunk store, and reproduced by changing each byte of a replica's last write, in both stores.

**Symptom.** After a restart, an open replica was reported as intact, and shorter. If its two other replicas were lost, the file closed
without its last flush and without an alert.

**Cause.** A load took five kinds of damage for an interrupted write:

- any damage in a last packet whose payload has 512 zero bytes, or ends in four;
- a length that has grown beyond the end of the replica, also in an overwritten header;
- damage in the packet before a torn one, because the search for zeros went past the packet's end;
- a damaged table length in the last batch, if the payload has a sector of zeros;
- a damaged empty packet in the middle. The replica counted as damaged, but its extents had no gap, so the flush point was dropped.

**Fix.** `TornPackets` asks the checksum: if another length, or one wrong byte, makes the packet intact, it is damaged. Only zeros that
overlap the packet count, and a packet that is cut short must have its file id. A gap of exactly one header is an empty packet, and so a flush point.

**Cost.** A start computes up to 512 checksums per torn replica. One in 256 torn packets of 64 KiB matches a wrong byte by chance, and shorter ones
less often. It then counts as possibly torn, so its recovery waits for an operator if a second replica is lost and the third proves no end.

**Test.** `DamagedTailTest`; 16 of its 19 cases failed before. On real processes, with two disks wiped, the leader restarted and one bit flipped
(a length in the `file` store; a payload with zeros in the `log` store), a file of 9,000 flushed bytes closed at 6,000. It now waits with `recovery_data_missing`.

**Still open.** Several damaged bytes in a last packet that also has zeros: see [zeroed-last-packet](zeroed-last-packet.md).
