# The fault harness leaked write buffers at an emulated crash

**Found by** Netty's leak detector, in the load's process of several fault runs.

**Symptom.** Reports of leaked pooled buffers, all from writers whose crash the harness emulates.

**Cause.** `ClientProcess` closed the network and the event loops of a client with a flush in flight, and dropped the client. A killed
process returns its memory, and an emulated one does not. The client library has no such leak: its simulated tests end by checking that
a closed client holds no buffer.

**Fix.** The harness closes the client after its network, so the buffers are freed and the servers still see a crash.

**Cost.** None.

**Test.** `ClientProcessTest`.
