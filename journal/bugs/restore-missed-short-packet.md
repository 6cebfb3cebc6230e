# A restore missed a short packet between two damaged ones

**Found by** reading, and shown in the simulator. The recovery waited, although each packet had an intact copy.

**Cause.** A damaged packet's length is unknown, so a holder probes for the next intact one at growing distances, and can step over a short packet.

**Fix.** Only a packet at the end of the merged prefix matters. The leader repeats the query with that offset, as long as the prefix grows. So does the search
for a flush point that `accept-data-loss` uses.

**Cost.** One more query per such packet, and one more before a damaged chunk is reported as stuck. A fence has one more field, which 0.2.0 ignores.

**Test.** `RestoreTest.findsShortPacketBetweenTwoDamagedOnes`.
