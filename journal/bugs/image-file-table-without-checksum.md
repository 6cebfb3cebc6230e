# One flipped bit in an image's file table undid committed edits

**Found by** an independent, model-run test of the metadata servers. It changed the term in the leader's
`__raft_snapshot_meta`. A refilled follower took that term, won the next election, and replaced an intact log with its image.

**Cause.** JRaft reads the term, index and members of an image from that file, which has no checksum, at each download. The
follower compared only the index with the checksummed `position` file. An unparsable table stopped the leader. So did a
failure to create `images/temp` or to write the table, where the manual promises `image_failed` and a retry.

**Fix.** `VerifiedSnapshotStorage` serves the position from memory, as verified at the start, the write or the download. The
table is neither written nor read. A follower discards a download unless the whole announced position equals the
checksummed one, which covers a leader of an earlier release. The temporary directory is created with the image.

**Cost.** Three more private members of JRaft are used. Earlier releases rebuild the table at their start.

**Tests.** `ImageSourceTest.ignoresDamagedFileTable`, `ImageDownloadTest.discardsImageWithAnotherTermThanAnnounced` and
`ImageLifecycleTest.obstructedTemporaryDirectoryDoesNotStopTheMember`.
