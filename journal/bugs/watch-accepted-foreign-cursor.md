# A watch accepted another cluster's cursor, and skipped events

**Found by** an independent, model-run test of the connectors. After the cluster was created anew, a consumer got 10 of 30 events without an error.

**Cause.** A cursor had only a generation and a number.

**Fix.** A cursor ends with a hash of the cluster's id, and the client refuses another hash. A cursor of 0.4.0 has none and is still accepted, so it cannot be checked.

**Cost.** Nine more characters. A cluster that is formatted anew with the same `cluster.id` still accepts the old cursors, which is a known issue. It needs a random value in the metadata state.

**Test.** `ForeignCursorTest`.
