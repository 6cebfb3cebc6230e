# A metadata server at another site counted as unreachable

**Found by** an independent, model-run test of the operator's tools. With TLS and a round trip of 150 ms to one member, `admin status` always raised
`metadata_server_unreachable`, and `wait-until-safe` timed out. Its twin, found by reading: if that member led, commands failed with "there is no leader".

**Cause.** Each poll opens a connection, which takes about five round trips, and gave the minority 300 ms after the majority had answered.

**Fix.** A command that judges the members waits 5 s for each, as the status page does. A search for the leader begins with 300 ms, and adds half of the time
that it has taken so far, so a paused follower delays nothing and a paused leader little.

**The first fix caused a wrong answer,** found by an independent, model-run test of it. One poll that a paused member delayed by 4 s counted as the stable period of
`wait-until-safe`, which then judged by the leader's status from before. Now the judged status must be requested after the period, and a poll above 2 s starts the period again.
The next test showed that silent addresses of removed members then made every poll too slow, so the majority is now one of the members, not of the addresses.

**Cost.** `admin status` takes 5 s while a member is paused or its packets are dropped. `wait-until-safe` takes one more poll, and fails with a round trip above about 400 ms.

**Test.** `DistantMemberTest`.
