# A restore does not recover the chunks that were added after the backup

Known from [the design](../backup-and-restore.md). Their replicas stay as unknown ones, so a later backup still finds them.

**Cause.** A restored recovery asks only for the chunks that the backup lists, and `FinishRecovery` can seal no others.

**Still open.** A design was worked out, and not coded. The recovery would append the reported chunks of the interrupted lease, in index order while their
extents are contiguous, with a new version of `FinishRecovery`. These points speak against it:

- The operations guide promises that a restored file ends at the last flush in the chunks that the backup lists. Every fix contradicts that, and several tests of
  `RestoreTest` assert it. As a separate command it would be a new feature.
- Only the lost log knew the later chunks' pipelines, so no set of answers proves that an unsealed one is complete, or that the last one found is the last.
  The result would be a guess that depends on which servers are up.
- The leader tracks about 3 million unknown replicas of known files. At the reference load that is about two hours of recordings.

A second review, also by reading alone, found no safe subset of that design:

- Adopting only sealed chunks needs no pipeline, but their replicas do not give the logged extents. A replica that a hedge or an earlier restore left longer than its chunk, or one that
  the lost log's recovery had cut off, would show bytes that no reader ever saw.
- A chunk that the lost log sealed empty leaves a gap in the indexes. A gap and a chunk on an absent server look the same, so the file's length would differ between two restores of
  one backup, or every recovery would wait for every server.
- The guide promises that these replicas stay `unknown_replicas`, and that the file ends in the listed chunks. Adoption changes both promises, and needs a new log version.

**Test.** `RestoreTest.recoversChunksThatWereAddedAfterTheBackup`, an expected failure.
