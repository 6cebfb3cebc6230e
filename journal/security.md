# Security

Any process that reached a port could read, delete or vote. The goal was authentication everywhere, TLS, and tokens
confined to path prefixes, with no new work on the flush path. Only the TLS providers were built and compared; the other
options were decided by reasoning.

## Tokens

| Option | Result |
|---|---|
| A client certificate per camera | ffmpeg's callers reach the cluster through a gateway, which cannot pass a certificate on. It also puts clients in the nodes' trust domain |
| A signed, self-contained token | Revocation needs a replicated list anyway |
| A token per connection | A gateway would need a connection per camera |
| **A random token in each request, with its hash in the log** | 75 bytes per request. One connection serves all callers, and neither images nor backups hold a secret |

The caller generates the secret, so creation is idempotent and the state machine stays deterministic. The root token's
hash is in the credentials rather than the log, because status and the vote gate override must work without a quorum.

One permission set applies to all of a token's prefixes. With a set per prefix, a rename from a write-only prefix into a
readable one would grant reading.

Three details were not obvious.

- A refusal needs a read barrier like any other answer. A deposed leader would otherwise call a new token unknown, and
  the client would take its session for expired. Accepted requests pay nothing.
- Session ids are sequential. Passing a request for a session that does not exist yet on to the log would let it apply to
  the session that another token opens in the same batch.
- The `LEASE_LOST` message named the file's path, for any file id that a caller tried. It now names the id.

## Nodes

Certificates name a role, not a host. Per-host certificates would add an issuing step to every new node, and gain nothing
without revocation lists. Roles do matter: a chunk server that could pose as a metadata server would collect tokens. The
first version put the gateways' host names into every role's certificate, which allowed the same against HTTPS clients.

The grant key is a file in the credentials, not log state. A restarted chunk server then verifies grants before it
reaches a leader, and backups stay free of secrets. The price is that replacing the key restarts all nodes. Public-key
signatures would stop a compromised chunk server from signing, at tens of microseconds per verification; not built.

## Grant expiry

| Option | Result |
|---|---|
| A wall-clock expiry time | One skewed clock refuses every read, or none |
| The leader's term and its monotonic time | Each chunk server must keep an offset per term, and knows none after a restart |
| **The leader's log position** | Chunk servers already receive and store it. Everything that withdraws access is a log entry |

The position must be taken when the request is authorized, not when it is answered. Otherwise a revocation that is applied
during the read barrier has the same position as the grant, which never expires on an idle cluster.

A write grant for a whole lease epoch was the first plan. It would let a writer name any address as a pipeline member,
and plant replicas of its sealed chunks long after a revocation. The grant now covers one pipeline, at its head, and expires.

## What a valid token could still do

Tests of a writer that ignores the protocol found two faults.

- A replica with `chunk_index` -1 was created. The report validator rejects such a report, so one camera could have
  removed every chunk server from the cluster. The create is now refused.
- A stream on a chunk index that was never logged survived revocation once the leader knew that it held data, because
  such replicas are kept. The leader now fences it at its own version. A higher version would spoil the replica if the
  cause is lost metadata that an operator later restores.

## Unauthenticated peers

A handshake timeout alone was not enough. One gRPC socket may hold 1,024 calls with a 16 MiB message each, and on a data
port eight bytes reserved up to 6 MiB of the frame budget. Closing a socket at a byte limit would hit an honest client
that sends a burst before the loop has checked its first token, so reading pauses instead. At the socket limit the oldest
is closed, because refusing the newest lets idle sockets lock everyone out.

## TLS provider

One run each, on 16 cores of a machine that also ran builds (load average 13 to 27), with 6 chunk servers on loopback.

| | Plaintext | BoringSSL (netty-tcnative) | JDK 25 |
|---|---|---|---|
| cached read, 1 stream, GB/s | 6.3 | 2.7 | 1.8 |
| cached read, 16 streams, GB/s | 16.5 | 7.1 | 4.9 |
| write, 1 stream, MB/s | 403 | 309 | 240 |
| 2,000 feeds: server CPU per flush, ms | 0.90 | 1.02 | 1.07 |
| 2,000 feeds: resident memory of all servers, MiB | 2,220 | 2,674 | 3,490 |

BoringSSL won every row. Netty uses the JDK where the library does not load.

A 32 KiB flush is encrypted or decrypted five times on servers. At the 3.0 GB/s that `openssl speed` gave for AES-128-GCM
on one core, that is 0.055 ms of the 0.12 ms that TLS adds. With all 16 cores busy, a read costs 0.97 core-seconds per GB
in plaintext and 2.27 with TLS. The cipher on both ends explains 0.67 of the difference. The rest is presumably the loss of
`sendfile` and the copies around the TLS engine; [tls-cpu.md](tls-cpu.md) has a later profile. Kernel TLS could restore `sendfile`, and was not tried.

With TLS, a cached response occupies memory as ciphertext, so it stays charged to the read budget until it is sent.

## Connections per token

One token could take all client connections of a metadata server. A fixed share per token would break the common deployment in which all recorders have one token. So a token
may still fill three quarters of the descriptors, and a further sixteenth admits a token only while it holds fewer connections than are free, as for sessions.
The transport does not know tokens, so the check is at the first authenticated request. A refused connection is closed after 100 ms: left to the 10 s of an unauthenticated one,
a retrying client would fill the reserve with them, and an immediate close would cut off the other tokens of a gateway's connection.

## The status of a server without a leader

Any server answers `admin status` and `admin audit` from its own log, which can lack a revocation. The first fix refused created tokens while the server knew no leader.
An independent, model-run test paused a server across a revocation: on resuming it still named a leader, or itself, and answered the request that had waited in its socket.
Knowing a leader is a guess, so such a request now waits for a read barrier, which a follower gets from the leader. The root token cannot be revoked, and needs none.
