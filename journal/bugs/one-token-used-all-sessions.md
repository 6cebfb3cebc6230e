# One token could use up all sessions, and fill the heap with their responses

**Found by** a model-run review of the limits, and reproduced on the state machine. On real processes, twelve clients of one
token then ended a metadata server of 256 MiB with 4,000 failing renames each. With the fix it kept serving other tokens.

| Symptom | Cause | Fix |
|---|---|---|
| Once one token held 100,000 sessions, no new client could edit, not even one with the root token | One limit for the cluster | From log version 5 on, 50,000 more sessions are a reserve. A token gets one while it holds fewer than remain free, so the next token gets 25,000 and the one after it 12,500 |
| A burst of failing edits with long paths kept up to 130 MB per session, on every member and in the image | A session keeps up to 16,384 responses until its next edit, and nothing counted them | The state sums them per token. Above 5% of its heap, the leader logs no edit that would add to the responses that a session keeps |

A limit per token was rejected, because all cameras of a customer may share one. The second refusal is `UNAVAILABLE`, so it never
contradicts an earlier attempt. Sessions with at most 2 KiB of responses, and edits that release them all, are exempt. The
other cameras of that token therefore go on.

**Cost.** A changed rule in log version 5, and one hash lookup per edit.

**Open.** A token has no quota of connections, space or processor time, and clients that share a token cannot be told apart. Each
session can still keep one response of up to 8 KiB. A connection gets its descriptor before it names a token, and a gateway's
carries many tokens, so the share of the sessions does not carry over.
A [reserve of connections](../security.md#connections-per-token) came later.

**Tests.** `MetadataStateTest.admitsSessionsOfOtherTokensAfterOneHasReachedTheLimit` and
`NamespaceBudgetTest.limitsTheResponsesThatTheSessionsOfOneTokenKeep`.
