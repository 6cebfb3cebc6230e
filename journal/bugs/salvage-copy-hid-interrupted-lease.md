# The copy of an earlier salvage hid the interrupted lease

**Found by** the simulator, in a run with three restores.

**Symptom.** A file that was open in the restored backup closed at the start of its last lease, without that lease's acknowledged bytes.

**Cause.** A backup has the epoch of the open lease or of its recovery, and the salvage tells them apart by the packets in the open chunks.
An earlier restore of an older backup had copied the previous lease's bytes to a new chunk index, which the newer backup lists as an
open chunk. The salvage took that copy for the open chunk, and so the previous lease for the interrupted one.

**Fix.** Such a copy counts only if it has bytes beyond the file's sealed length or flush point. A lease that closed has none.

**Cost.** None.

**Test.** `SalvagePlanTest`.
