# A paused server can delay the other writers of a head for 4 s (open)

**Found by** a model-run review of the chunk server, and reproduced in simulated time with a buffer limit of 300 KB.

**Cause.** A head keeps packets until the whole pipeline has acknowledged them, and stops reading from all writers above 128 MiB.
Packets that wait for a paused server count until their writers leave, or until 4 s of silence end their streams.

**Why it stays.** No byte is lost and no flush fails: the waiting writers hedge to another pipeline. Both remedies have a worse case.
Exempting old packets from the limit, as for a hung disk, also exempts those of a merely saturated cluster. The server then reaches
its hard limit, at which it fails the streams of other servers. Pausing only the writers of that pipeline needs flow control per stream,
because a client's streams share a connection. That is a change of the protocol. Neither was built.

**Test.** `PipelineTest.servesOtherPipelinesWhileDownstreamServerIsPaused` is expected to fail.
