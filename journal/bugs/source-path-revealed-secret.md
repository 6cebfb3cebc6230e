# A source's path revealed its secret

**Found by** a model-run review of the documented limits.

**Symptom.** Any token with `read`, and the ingest server's log, got a key that the camera takes as a component of its path.

**Cause.** Only the user, the parameters and the stream key of RTMP counted as secret.

**Fix.** `FeedSource` prints only the scheme, the host and the port. `AccessFilter` adds the path for a token with `admin`.

**Cost.** Other tokens cannot tell two feeds of one host apart by their sources.

**Tests.** `FeedSourceTest.hidesPath`, `IngestScenarioTest.onlyAdminSeesPathOfSource`.
