# A pause of the gateway, or a proxy, reordered the versions of a manifest

**Found by** an independent, model-run test of [the earlier fix](earlier-manifest-replaces-final-one.md).

**Cause.** A connection lost its position if its request had not started after 2 s, and that time ran on while the process was
paused. Separately, HAProxy's threads connect to the gateway in any order.

**Fix.** The timeout counts 20 ticks, of which a pause takes one. The example configuration gives HAProxy one thread: of 600 bursts
of ten connections to a plain listener, 4 were reordered with its default threads, and none with one.

**No fix is possible for a proxy that reorders.** The requests carry no version. The gateway can get the final playlist, answer it, and then get the
earlier one. A client that deliberately replaces a playlist by a shorter one sends the same bytes in the same order, and its acknowledged version must
stay. So any ranking by content would lose that client's write, or the first playlist of a restarted encoder.
`PipelinedUploadTest.keepsFinalManifestIfAProxyReordersTheConnections` is expected to fail.

**Test.** `GatewayProcessTest.keepsOrderOfManifestsThroughAPause` failed before.
