# Five gaps in a metadata server's storage

**Found by** model-run reviews of the code; none was seen on a running cluster.

| Gap | Fix | Test |
|---|---|---|
| A process that died between a failed sync and its truncation left clean pages that were not on the disk. The next start acknowledged them | A start writes the last append again before it syncs | `SegmentLogTest.writesTheLastAppendAgainAtAStart` |
| On a full disk, a new term stopped the server although its reserve file existed | The write deletes the reserve, and is repeated | `DiskFaultTest.givesUpTheReserveToStoreATermOnAFullDisk` |
| A `cp` or `tar` of an image was truncated if the image was replaced meanwhile | A replaced image is shrunk in steps only if the kernel grants a write lease, which proves that nobody else has it open | `ObsoleteFileTest.keepsADeletedFileThatIsStillBeingCopied` |
| A foreign file in the log directory, a denied permission, or a failed write at a start counted as damage, so the whole state was moved aside, possibly on every member | The start fails, and keeps the state | `DiskFaultTest.foreignFileInTheLogStopsTheStartAndIsNoDamage` and `failedWriteStopsTheStartAndIsNoDamage` |
| An exception in a download's thread left JRaft counting the download forever, so later ones failed and a shutdown hung | The download ends with an error | `ImageDownloadTest.downloadEndsWithAnErrorIfItsThreadThrows` |

**Cost.** On a file system without leases, a replaced image is freed at once, which can delay the log's syncs.
