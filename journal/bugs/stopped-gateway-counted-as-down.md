# A gateway that got SIGTERM raised `gateway_down`

**Found by** an independent, model-run test of the operator's tools. A metadata server was down while the gateway stopped. Ten seconds after its return the
status was critical. `forget-gateway` was undone in the same way.

**Cause.** The returning member restored the gateway's name from its file. The other members kept no record of the stop, and the status takes the union.

**Fix.** Each member stores the last 1,000 stops, and the time at which it heard of each gateway. The status omits a gateway whose stop is the newest news.
A vote of the members was rejected: after two refills it would hide a dead gateway.

The test failed once on an overloaded machine, because a running member had not stored the stop. By reading, the gateway had no connection to that member yet, and gave its last
heartbeat 500 ms, which a TLS handshake can exceed. It now waits 5 s, and the test first waits until every member knows the gateway. That reading was at best incomplete: the test failed again, from
[a signal during the start](signal-during-start-skipped-stop.md).

**Cost.** A gateway's stop takes 5 s longer while a metadata server hangs. The lines of the optional `gateways` file have two more fields. The times come from the members' clocks, so a skew above the time between a gateway's
last heartbeat to one member and its stop leaves the false alert.

**Test.** `OutagePageTest.gatewayThatStoppedWhileAMemberWasDownIsNotListed`.
