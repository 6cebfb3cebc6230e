# A pause of the gateway, or a proxy, reordered the versions of a manifest

**Found by** an independent, model-run test of [the earlier fix](earlier-manifest-replaces-final-one.md).

**Cause.** A connection lost its position if its request had not started after 2 s, and that time ran on while the process was
paused. Separately, HAProxy's threads connect to the gateway in any order.

**Fix.** The timeout counts 20 ticks, of which a pause takes one. The example configuration gives HAProxy one thread: of 600 bursts
of ten connections to a plain listener, 4 were reordered with its default threads, and none with one.

**Open.** Nothing forces a proxy to keep the order, and the requests carry no version. Ranking playlists by their content would
refuse the first playlist of a restarted encoder, which is shorter than the stored one.
`PipelinedUploadTest.keepsFinalManifestIfAProxyReordersTheConnections` is expected to fail.

**Test.** `GatewayProcessTest.keepsOrderOfManifestsThroughAPause` failed before.
