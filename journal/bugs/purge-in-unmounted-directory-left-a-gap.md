# A purge in an unmounted directory left a gap in the log

**Found by** reading, in a model-run review, and then reproduced on real processes. An empty mount hid a sole metadata server's directory for 1 s after its second image. The server went on, and its next start
refused the intact state as damaged: a segment "does not continue at log index 970".

**Cause.** The deletion of a segment took a missing file for a deleted one. The file returned with the disk, and later purges deleted its successors. A truncation of the log's
end skipped files in the same way.

**Fix.** A missing segment is an I/O error, which ends the process before it deletes another.

**Cost.** A server exits if its directory is hidden at that moment, as it does when it creates a segment.

**Tests.** `SegmentLogTest.purgeInUnmountedDirectoryFailsAndLeavesNoGap` and `truncationInUnmountedDirectoryIsFatal`.
