# A watch accepted another cluster's cursor, and skipped events

**Found by** an independent, model-run test of the connectors. After the cluster was created anew, a consumer got 10 of 30 events without an error.

**Cause.** A cursor had only a generation and a number.

**Fix.** A cursor ends with a hash of the cluster's id, and the client refuses another hash. A cursor of 0.4.0 has none and is still accepted, so it cannot be checked.
A second test showed that this missed a cluster that is formatted anew from the same configuration. A cursor therefore also has a hash of the signing salt, which is random, logged once and part of every backup. The leader refuses another one.

**Cost.** 18 more characters. The first watch of a cluster may log the salt.

**Test.** `ForeignCursorTest`.
