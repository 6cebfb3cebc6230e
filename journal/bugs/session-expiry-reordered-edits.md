# The expiry of a session reordered a client's edits

**Found by** a model-run reading of the client's sessions, and then shown in the simulator.

**Symptom.** A client created nested directories without waiting for each result, while it learned that its session had expired. Some
calls failed, because they overtook the creation of their parent. The versions of a manifest at a gateway depend on the same order.

**Cause.** The edits in flight joined the queue for the new session when their refusals arrived. Edits that were called between two
refusals were ahead of them.

**Fix.** Edits are numbered when they are called, and wait for a session in that order. That alone failed the test, because a refusal can
arrive after the grant of the new session. So the client asks for that session only once the old one's edits are answered.

**Cost.** After an expiry, new edits wait for those answers: usually one round trip, and at most a quarter of the lease timeout.

**Test.** `MetadataAccessTest.editsKeepTheirOrderWhenTheyMoveToNewSession`.
