# `mkdir -p` requests exhausted the heap of every metadata server

**Found by** an independent, model-run test with extreme input. 2,250 requests of one `record` token ended all servers with 1 GiB, and
again at each restart.

**Cause.** One edit creates up to 2,048 directories, and nothing limited the namespace.

**Fix.** `InodeTable` keeps an estimate of its heap. `NamespaceBudget` raises `namespace_full` at 60% of the leader's heap, and then gives each token
1/64 of the rest up to 70%. A first fix refused every token at 60%, so the runaway client stopped the other cameras' roll-overs. It counts the edits in flight at their worst case, because one connection can have 4,096 of them.
The leader refuses before it logs, so members never differ, and a larger stored state still loads. The manual's sizing rule stays below the limit.

**Not covered.** The recorded responses of sessions are not counted, and
deleting files with very long paths adds trash entries beyond the limit.

**Tests.** `NamespaceLimitTest` runs a server with 256 MiB, and failed before. `NamespaceBudgetTest` covers the edits in flight.
