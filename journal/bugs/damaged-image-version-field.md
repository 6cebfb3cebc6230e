# A damaged version field in an image needed an operator

**Found by** a model-run review of the code. No checksum covers the four version bytes of an image. After a flipped bit the
server refused to start and asked for another release, where any other damage makes the leader refill it.

**Cause.** The reader refused an unknown version before it read the header, which repeats the version under a checksum.

**Fix.** The header is read first. A version that it does not confirm is damage.

**Cost.** Later image versions must keep the framing of the first block.

**Tests.** `ImageReaderTest.takesEveryBitFlipInTheVersionFieldForDamage` and
`MetadataRefillTest.refillsServerWithDamagedImageVersionField`. `refusesToStartOnImageOfUnknownVersion` used to change only the
field, which is this damage, and now writes a whole image of the unknown version.
