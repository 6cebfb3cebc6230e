# An idle client never learned the new metadata servers

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** All metadata servers moved in two `set-members` steps while a gateway got no request. It then answered 503 until its restart.

**Cause.** A client learned the members only from responses, and sent nothing while it had no session.

**Fix.** A metadata server announces a change on its client connections. `MembershipWatcher` keeps an idle client connected to the
leader. It checks every 10 to 15 s, at a random phase, and tries one server at a time, so a failover causes no burst. Staying at a follower
would save a connection, but the leader would take those pings for a sign that clients cannot reach it.
Polling alone would have missed two changes in quick succession.

**Cost.** One connection and one ping per 10 to 15 s for each client without a session. Older clients accept the announcement, but do
not replace a lost connection.

**Test.** `IdleClientTest`.
