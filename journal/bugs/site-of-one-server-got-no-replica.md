# A second site of one server got no replica of many chunks

**Found by** an independent, model-run test of the fix that keeps a mistyped server from redefining the zones. Without the first site, 10 of 24 files were missing, and `fsck` had passed.

**Cause.** `b/hall-1/rack-1` beside `a/hall-N/rack-N` has the same form as `stie/hall-1/rack-1` beside `site/hall-N/rack-N`. Release 0.4.0 guessed a site, and that fix guessed a typing error. Each guess loses data if it is wrong.

**Fix.** Nothing is guessed. A chunk needs a replica on such a server, and its other two in different zones of the large site, which is safe in both cases. Placement, repair, deletions and the checks count the same missing domains.

**Cost.** A mistyped server gets a replica of every chunk until it is corrected or full. `failure_domain_mismatch` names it at once, and also names a correct site of one server.
A server with under 1/32 of the disks is still only reported: it would be full when the others are a tenth full, and one typing error would send every feed of a large cluster through one machine.

**Tests.** `UnevenDomainsTest`, `ZoneChangeTest.secondSiteOfOneServerGetsReplicaOfOldAndNewChunks`, `SpreadPropertyTest.spreadHoldsWhetherLoneOutermostNameIsSiteOrTypingError`.
