# A disk without inodes reported free space

**Found by** independent, model-run tests of the chunk server and of its assumptions. Writers waited for a minute, and closed files existed only in journals.

**Cause.** A volume measured only blocks, and a creation needs only a journal record.

**Fix.** The available space is at most the share of the capacity that equals the share of free inodes. Replicas without a file count as used inodes. So the reserve, the headroom and the alerts cover inodes too.

**Cost.** A file system whose inodes are fuller than its blocks reports less available space than `df`.

**Test.** `InodeExhaustionTest`.
