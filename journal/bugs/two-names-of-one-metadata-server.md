# Two names of one metadata server disconnected each other's reports

**Found by** an independent, model-run test of a member's replacement. The new member got the IP address of the removed one, and the chunk
servers reconnected 4,963 times in 251 s. `fsck` and `wait-until-safe` were wrong. An alias in `metadata.addresses` did the same.

**Cause.** A chunk server keeps one connection per address, and a metadata server closes a server's earlier connection at each hello.

**Fix.** A metadata server that already has a connection names itself. A hello lists the members that are connected under other addresses,
and such a member keeps the first connection. A member's own address always wins, so an outdated name cannot hold a connection to the wrong one.

**Cost.** Two wire fields, which earlier releases ignore. A second name is tried again every 15 to 30 s.

**Test.** `MovedAddressTest.chunkServerReportsOnceToMetadataServerWithTwoNames`.
