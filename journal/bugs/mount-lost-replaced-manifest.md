# A descriptor on the mount could not read a manifest that an upload had replaced

**Found by** an independent, model-run test of the clients: the read failed with `ESTALE`.

**Cause.** A descriptor reads a replaced file from the trash, but the previous version of a manifest is removed at once.

**Fix.** The mount reads a closed manifest when it is opened. A first fix kept only 1 MiB, and a later model-run test showed the error with 1.5 MiB. A manifest
above 1 MiB is now copied to a temporary file without a name (`FileCopy`).

**Cost.** An open reads the whole manifest. Each descriptor takes up to 1 MiB of heap, or the manifest's length in the temporary directory. Without that space, the
manifest is read on demand as before, because a failed open would be worse.

**Tests.** `MountRaceTest.descriptorKeepsManifestThatAnUploadReplaces` and `descriptorKeepsLargeManifestThatAnUploadReplaces`.
