# Reads of unavailable files stalled the whole mount

**Found by** an independent, model-run test of the clients: while 16 programs read files whose servers were down, a read of a
healthy file took 55 s.

**Cause.** A read through the page cache is a background request, and the mount kept the kernel's small default limit on those.
Each waiting read held its slot until the operation timeout. The mount's 128 threads were a second such limit, for every request.

**Fix.** The mount asks for 65,535 background requests, and limits only its idle threads. A reply's buffer is allocated per request,
because 1 MiB per thread would exhaust the JVM's direct memory.

**Cost.** One thread per waiting request, and one allocation per read. For a user other than root, the kernel lowers the limit to its
parameter `fuse.max_user_bgreq`.

**Test.** `MountRaceTest.blockedReadsDoNotDelayAnotherFile`.
