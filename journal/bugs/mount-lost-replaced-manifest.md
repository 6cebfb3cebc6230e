# A descriptor on the mount could not read a manifest that an upload had replaced

**Found by** an independent, model-run test of the clients: the read failed with `ESTALE`.

**Cause.** A descriptor reads a replaced file from the trash, but the previous version of a manifest is removed at once.

**Fix.** The mount reads a closed manifest when it is opened.

**Cost.** Up to 1 MiB of heap per descriptor of a manifest. The bytes after the first 1 MiB are still read on demand, and fail after a replacement.
A later test of the mount showed that on real processes. It is open (`MountRaceTest.descriptorKeepsLargeManifestThatAnUploadReplaces`, an expected failure), because a
whole copy per descriptor has no bound.

**Test.** `MountRaceTest.descriptorKeepsManifestThatAnUploadReplaces`.
