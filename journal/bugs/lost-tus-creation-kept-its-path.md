# A live tus upload never started if the response to its creation was lost

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The gateway was killed between the edit of a `POST` and its response. Every retry of the stock client got 409, and it stored nothing.
- **Cause:** A live upload takes its path at once, and only the response has its id.
- **Fix:** From log version 6 on, the creation of a live upload removes a suspended, empty upload of the same token at its path (from version 7 on,
  [to the trash](tus-creation-deleted-newer-recording.md)). Returning the
  existing URL was rejected: two clients that share a token could then mix their streams in one file.
  A gateway that stays alive kept the first lease for 60 s. It now ends that lease for a repeated `POST`, if the upload has had no request
  in its first 3 s. A replacement is not replaced in that way, so two clients cannot displace each other in turn.
- **Cost:** Through another gateway, or after its death, the client waits until the first lease has ended, 30 or 60 s by default, and its source loses what it cannot buffer. tus has no key that
  tells a retry from a second client, so an upload that may have a client must keep its path. A client that sends no request in its first 3 s can lose
  its path to another one with the same token.
- **Test:** `ResumableUploadTest#creationReplacesSuspendedEmptyUploadOfSameToken`, `#creationReplacesUnusedUploadOfSameGateway` and `UploadEditorTest#creationReplacesSuspendedEmptyUploadSinceVersion6`.
