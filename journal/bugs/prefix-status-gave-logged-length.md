# A prefix status or a listing gave the logged length instead of the proven one

**Found by** an independent, model-run test of the clients. With a writer and three chunk servers killed, Hadoop and S3 read 1,000 bytes of a file
in their prefix modes, while its status and listing gave 0.

**Cause.** `getPrefixStatus` and listings accepted only an exact length, and fell back to the logged one after 1 s. They discarded what the heads
had proven, which matters if only a reserved, empty chunk cannot be queried.

**Fix.** They use `resolveProvenStatus`, as the mount does.

**Cost.** The lower bound comes after up to 1.25 s instead of 1 s. If the leader is lost during the call, they wait for the next one.

**Test.** `ReplacedFileTest.lowerBoundIncludesFlushThatOnlyItsHeadProves`.
