# Repair waited during an outage of the name service

Found by reading, in a model-run review of the known limits.

**How it showed.** It was not observed on processes. A copy fails while its source's host name cannot be resolved, unless the
target has contacted that host before. In a large cluster that is rare, so repair would stop for the whole outage.

**Cause.** The copy command has each source's IP address, but only pipelines and clients passed that address to the network.

**Fix.** A copy registers its sources' addresses as fallbacks. They come from the leader, so they need no signature.

**Cost.** None.

**Test.** `ReplicaCommandTest.copyFallsBackToTheIpAddressOfItsSource`. `NameServiceOutageTest` covers the use of a fallback.
