# A metadata server at another site counted as unreachable

**Found by** an independent, model-run test of the operator's tools. With TLS and a round trip of 150 ms to one member, `admin status` always raised
`metadata_server_unreachable`, and `wait-until-safe` timed out. Its twin, found by reading: if that member led, commands failed with "there is no leader".

**Cause.** Each poll opens a connection, which takes about five round trips, and gave the minority 300 ms after the majority had answered.

**Fix.** A command that judges the members waits 5 s for each, as the status page does. A search for the leader begins with 300 ms, and adds half of the time
that it has taken so far, so a paused follower delays nothing and a paused leader little.

**Cost.** `admin status` takes 5 s while a member is paused or its packets are dropped.

**Test.** `DistantMemberTest`.
