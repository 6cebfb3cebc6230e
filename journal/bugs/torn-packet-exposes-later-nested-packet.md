# A power loss can close a file with the bytes of a nested packet

**Found by** an independent, model-run test of the [fix for nested packets](nested-packet-read-as-stored.md), on real processes. The file's content was a raw replica with its own file id. After 65,536 flushed bytes,
a write of two packets was torn on all three servers. The file closed at no flush point, with wrong bytes from offset 65,536 on. `cat` and `fsck` exited with 0.

**Cause.** `PacketFraming.isNestedPacket` requires the first intact packet in the payload to repeat the outer offset. That one had a lower offset, so the search tried every position and accepted the second.

**Still open.** No fix was attempted. Taking a lower offset for a nested packet too would cover this case, but not greater nested offsets.

**Test.** `DamagedTailTest.ignoresPacketsFromLowerOffsetInPayloadOfTornWrite`, an expected failure. `ignoresPacketsOfOtherFileInPayloadOfTornWrite` is its control.
