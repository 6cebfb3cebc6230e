# The open of a manifest on the mount failed while uploads replaced it

**Found by** an independent, model-run test of the clients, without a fault: at about five uploads per second, up to 47 of 860 opens got `ESTALE`.

**Cause.** An upload removes the previous version at once. If it does so between a lookup and the end of the open, the open fails, and the kernel repeats both only
once. [Reading the manifest at its open](mount-lost-replaced-manifest.md) had widened that interval from one request to the leader to two, with a read between them.

**Fix.** After such a failure, a lookup of that name reads the content itself, and moves on to the next version if an upload overtakes it (`ContendedManifests`). The
open of a manifest whose whole content is known needs no request, so the kernel's second attempt succeeds.

**Cost.** For 30 s after such a failure, `stat` of that name reads each new version, and waits if it is unreadable. Up to 64 MiB of heap hold the contents.

**Limit.** A lookup does not read a manifest above 8 MiB, and [gives up after 5 s](mount-lookup-of-manifest-never-ended.md).

**Test.** `MountRaceTest.openSucceedsIfManifestIsReplacedAfterEveryLookup`.
