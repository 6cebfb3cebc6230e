# A damaged empty packet hides the intact packets after it

**Found by** reading the [fix for damaged lengths](damaged-length-hid-intact-packets.md), and reproduced on a store with a simulated disk. An empty packet had a damaged length and checksum, the next packet
was intact, and the one after it had a damaged byte. The replica loaded with none of the three. It reported no damage, because the stated length passed its end as that of a torn write does.

**Cause.** The packet after an empty one has the same offset, as a [nested packet](nested-packet-read-as-stored.md) can. `PacketFraming.isNestedPacket` tells them apart only by whether intact packets
continue up to the stated end, which more damage or a torn write prevents. Up to 64 KiB are hidden. A file loses them only if no other replica has them.

**Still open.** No fix was attempted. Taking such a packet for a stored one would return a nested packet's bytes after a torn write again. A checksum that covers a packet's position would settle both, and changes the formats.

**Test.** `DamagedTailTest.findsPacketBetweenEmptyPacketWithDamagedLengthAndLaterDamage`, an expected failure. `findsPacketAfterEmptyPacketIfItsLengthOrALaterPacketIsDamaged` has the controls.

**Superseded** by [packet version 2](../packet-format.md), which removed these heuristics.
