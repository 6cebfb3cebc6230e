# An earlier manifest replaced the final one

**Found by** an independent, model-run test of the gateway. Without a fault, 7 to 13 of 20 short conversions to HLS ended with a
playlist that lacked its last segments.

**Cause.** The leader keeps the version with the highest file id, and two things reordered the creations. ffmpeg opens a connection per
version and waits for no response, and the handlers' threads start in any order. And edits that waited for a new session were
dependents of one `CompletableFuture`, which runs them last in, first out.

**Fix.** `ArrivalOrder` numbers a connection's first request on the only acceptor thread. `ManifestOrder` creates the versions of one
path one at a time in that order. The same wait lets a manifest see a segment whose handler started late. `SessionFuture` keeps the
order of edits for every caller of the client.

**Cost.** A manifest waits up to 2 s for an earlier connection of its host that sends nothing. Versions that go to different
gateways, or that a proxy reorders, are still ranked by their creation.

**No fix is possible for a proxy that reorders.** ffmpeg's requests carry no sequence number or time, so the gateway sees the same two requests as from an uploader
that replaces a finished playlist with a new live one, as a restarted encoder does. Ranking versions by their content would refuse that upload, which must win.
`PipelinedUploadTest.keepsFinalManifestIfAProxyReordersTheConnections` is an expected failure.

**Tests.** `PipelinedUploadTest.keepsManifestOfLaterConnectionWhoseHandlerStartsFirst` and
`MetadataAccessTest.editsThatWaitForTheSessionKeepTheirOrder` failed before.
