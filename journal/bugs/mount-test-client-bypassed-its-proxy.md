# A mount test failed if its client bypassed the proxy

**Found by** a model-run review of the tests for races. With a delay of 300 ms in the proxy's hook,
`MountRaceTest.lookupEndsIfManifestIsReplacedBeforeEveryRequest` failed with "Expecting code to raise a throwable".

**Cause.** The test relied on the proxy to replace the manifest before the request of an open. A client learns the
leader's own address from its first answer, and moves its calls there once the proxy is silent for 150 ms. So an upload
that took longer, or any earlier pause of that length, let the open succeed. The client is right.

**Fix.** The test replaces the manifest itself before the open. The proxy still replaces it before each request of the
lookup, and the assertions are the same. The product did not change, so there is no cost.

**Test.** It passes with the delay, and times out if `CONTENDED_LOOKUP_TIMEOUT` is 5 hours.
