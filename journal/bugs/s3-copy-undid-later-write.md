# A copy of an S3 object to itself undid a later write

**Found by** an independent, model-run check of the assumptions about S3. A CopyObject that replaced a key's metadata succeeded seconds after a PutObject, and the key had the old content again. A deletion and an append were undone likewise.

**Cause.** The gateway checked the source only when it opened it, and published without a precondition.

**Fix.** A copy to itself, and any copy with a condition on its source, names the source's version in its creation. The leader checks it there and in the edit that publishes the object (log version 9). Without a condition the loser gets 503, which clients repeat. A copy to another key without a condition still takes the content that it opened, as in S3.

**Cost.** One path lookup in two edits.

**Test.** `S3CopyTest`: `metadataUpdateKeepsLater…` and `sourceConditionHoldsAtPublication`.
