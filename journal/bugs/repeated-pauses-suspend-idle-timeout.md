# Repeated short pauses of a gateway keep silent connections open

**Found by** an independent, model-run test of the gateway on real processes. With an `idle.timeout` of 5 s and a pause of 1.2 s after every 4 s, all 72 silent connections were open after 27 s of running time.

**Cause.** `IdleConnections` and `PauseTolerantEndPoint` start a timeout again if it expires in the [grace period after a pause](paused-gateway-timed-out-its-peers.md), and nothing limits how often.
With the default of 60 s, that takes a pause in the 10 s before each expiry. A dead sender's file stays open meanwhile.

**Still open.** No fix was attempted. A timeout that expires directly after a pause can discard input that arrived during it, which is worse.

**Test.** `IdleConnectionsTest.closesSilentConnectionBetweenRepeatedPauses`, an expected failure.
