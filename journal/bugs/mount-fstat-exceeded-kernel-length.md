# `fstat` on the mount returned a length that the kernel did not have

**Found by** an independent, model-run test of the clients, without a fault: with four programs that mapped a live file, 17 of 425 mappings got `SIGBUS`.

**Cause.** `getattr` stored its own length in the kernel, but replied with the node's, which a concurrent request had raised meanwhile. After a store, the kernel
passes a reply to the caller without applying it.

**Fix.** A reply has the length of the last store, and waits for one that is in progress.

**Cost.** None measured.

**Test.** `KernelLengthTest.getattrReturnsStoredLengthIfLookupFindsLongerOne`.
