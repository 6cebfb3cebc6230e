# A writer spent a reserve when the whole network became slow

**Found by** `LargeClusterWriterTest`, after a change of the chunk server had shifted the simulator's random numbers. It failed with 23 of 60 seeds.

**Cause.** A writer hedges only after 1.5 times the round trip of the reserve's probe, because a reserve on the same slow network is no faster. Answers do not name
their probe. The late answers to a repeated probe completed the next one, whose round trip then seemed far shorter than it was.

**Fix.** A probe that starts while such answers may be in transit does not lower the round trip. None of the 60 seeds fails.

**Cost.** After a reserve's server was slow to answer, one more probe keeps the long round trip. The delay of a hedge stays bounded as before.

**Test.** `SlowNetworkTest`, with 20 seeds.
