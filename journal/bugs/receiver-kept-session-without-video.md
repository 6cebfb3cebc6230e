# One of two receivers kept a session without video

**Found by** a model's reading of the ingest servers' fixes, and then shown in the simulator.

**Symptom.** One receiver connected while the camera offered only audio, and kept that session although the other had video.

**Cause.** Only the writer's video was logged, and only a new receiver read that.

**Fix.** The video of any receiver is logged, and running receivers expect it too. A status counts only if its server has the current list of feeds, because it could otherwise be that of a replaced source.

**Cost.** None.

**Test.** `FailoverLossTest.receiverWithOnlyAudioReconnectsIfOtherHasVideo`.
