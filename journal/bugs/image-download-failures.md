# An image download failed with IPv6 literals or DEBUG logging, and a read error stopped the follower

**Found by** an independent, model-run test of the metadata servers. A follower that needed an image stayed at index 0 if
the addresses were IPv6 literals, or if the leader logged at DEBUG. A bad sector in the leader's image ended the follower.

**Causes,** all wrong assumptions about JRaft:
- It splits the leader's address at the first colon.
- At DEBUG it asks for the requester's address, and the transport threw.
- A download adopts the leader's error code, and `EIO` means a failure of the member's own disk.

**Fix.** `JoinableCopier` parses the address itself. The transport answers the question for the address. A follower maps the
leader's `EIO` to an error after which the download is repeated, and any read error makes the leader verify and replace its
image. There is no cost.

**Tests.** `ImageDownloadTest.downloadsFromIpv6Literal`, `ImageSourceTest.downloadsFromLeaderThatLogsAtDebugLevel` and
`ImageSourceTest.survivesReadErrorOfTheLeader`.
