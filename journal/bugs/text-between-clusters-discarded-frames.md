# A status line between clusters or fragments made `record` discard the frames after it

**Found by** an independent, model-run test of the recorder, with `gst-launch-1.0` without `-q`. `record` stored 2 of 125 frames of Matroska and exited with 1.

**Cause.** The Matroska parser read text as an element: `New ` is the id 0x4E65 with a size of 14,112. It then skipped real clusters and found no boundary, and the end of the input
discarded everything after the text. The MP4 parser read a leading line feed between fragments as the size of a box of 170 MB.

**Fix.** A Matroska id of ASCII bytes is invalid, except that of `SilentTracks`. So is an MP4 box other than `mdat` with a 32-bit size of 128 MiB or more. The parser then searches for the next
cluster or fragment. The check of a restart's input keeps the old rules, because it takes an invalid element for missing input and would drop the restored cluster.

**Cost.** An unknown Matroska element with such an id counts as garbage: up to the next cluster, any byte is a boundary.

**Test.** `TextBetweenElementsTest`: `storesClustersAfterText`, `storesFragmentsAfterTextThatStartsWithLineBreak` and `keepsRestoredClusterBeforeText`.
