# A packet inside a damaged packet's payload was returned as the file's bytes

**Found by** an independent, model-run test of the servers, on real processes. A replica file of another cluster was stored with `put`, and got the same file id. After one flipped bit
on one server, `cat` exited with 0 and returned 997 wrong bytes.

**Cause.** After a failed checksum, reads and scans tried every position for the next packet, also within the damaged one. Their guard, `isWholePackets`, is always met by a stored replica.

**Fix.** `PacketFraming` finds the damaged packet's end, and the search continues there. The end is known if the next header continues the file at the stated length, if one damaged byte
explains the checksum, if a packet of this file ends exactly with the stored bytes, or if the first packet in its payload repeats its offset. A second
test on real processes showed that the last rule was missing: a torn write of two packets still closed a file with nested bytes.

**Cost.** Up to 512 more checksums for a damaged packet that no matching header follows. The first version trusted a length beyond the end, which
[hid intact packets](damaged-length-hid-intact-packets.md).

**Still open.** If a header is destroyed, or if none of those rules gives the end, every later position is tried as before, up to the next accepted packet in a scan and to the end of the range in a read. Only a checksum that covers a packet's position or a secret
of its replica would close that, which changes the stored and the wire format. It was not attempted.

**Tests.** `DamagedTailTest.ignoresPacketInPayloadOfPacketWithAnyDamagedByte`, `ignoresPacketInPayloadOfPacketThatIsCutShort` and `ignoresPacketInPayloadOfTornWriteWithTwoPackets`.
`ignoresPacketInPayloadOfPacketWithDestroyedHeader` is the expected failure.

**Superseded** by [packet version 2](../packet-format.md), which removed these heuristics.
