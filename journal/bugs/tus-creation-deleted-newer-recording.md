# After a restore, a repeated tus creation deleted a newer backup's recording

**Found by** an independent, model-run test of the operator's tools. A backup caught a live upload while it was suspended and empty. The upload then got 3 MiB.
After a restore of that backup, its client repeated the `POST`. The replicas were deleted, so the newer backup had lost the recording.

**Cause.** [The creation](lost-tus-creation-kept-its-path.md) removed the empty upload permanently, and that deletes every replica with the file's id. Only the restored state knew the file as empty.

**Fix.** From log version 7 on, the upload moves to the trash as an incomplete one that cannot be resumed. The rule does not ask whether there was a restore, because a leader on old directories may not know that yet.

The first version of the fix stored it as overwritten. An independent, model-run test of that change showed that `trash restore` then took the empty file, and not an earlier deleted recording of that path.

**Cost.** One empty trash entry per replaced upload.

**Test.** `UploadEditorTest.replacedEmptyUploadStaysInTrashSinceVersion7` and `replacedEmptyUploadDoesNotHideEarlierDeletion`.
