# A damaged length hid the intact packets after it

**Found by** an independent, model-run test of the [fix for nested packets](nested-packet-read-as-stored.md), on real processes. No release had it. Each replica had two damaged bytes in the
length of a different packet. A closed file was readable up to 12,000 of 30,000 bytes, and an open one closed there without an alert.

**Cause.** `PacketFraming` took a length beyond the end of the buffer for a packet that was cut short, although no checksum confirmed it.

**Fix.** It looks for the first intact packet within the stated length. If that packet's offset continues the damaged one, the damaged one ends there. A length beyond the end hides it
only if it repeats the damaged packet's offset, and its successors stop before the stated end and the buffer's end.

**Cost.** One search of up to 64 KiB per damaged packet that no matching header follows. The packets after an empty packet are still hidden if its length and another of its bytes are damaged, and the same replica
has more damage or a torn tail within that length. A payload that is crafted to continue its own packet's offset can be taken for a stored packet after damage.

**Test.** `DamagedTailTest.findsPacketsAfterLengthWithTwoDamagedBytes`.
