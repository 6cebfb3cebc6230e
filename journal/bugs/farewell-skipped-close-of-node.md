# A gateway's stop skipped its close while a metadata server hung

**Found by** two independent, model-run tests, of the clients and of the operator's tools. After SIGTERM, live tus files stayed open until their leases expired.
A follower over HTTP/1.0 got a short file and a regular end of the connection, so curl exited with 0. SIGKILL had always had that second effect.

**Cause.** [An earlier fix](stopped-gateway-counted-as-down.md) gave the last heartbeat 5 s, which is all that a node's close may take, and the heartbeat came first.
A chunk server had the same order. Without chunked encoding, only an explicit close reset the connection.

**Fix.** The node and its heartbeats close concurrently, and no periodic heartbeat follows the last one. A live response over HTTP/1.0 has `SO_LINGER` 0 until its body is complete, so the kernel resets it when the process dies.

**Test.** `InterruptedFollowerTest`.
