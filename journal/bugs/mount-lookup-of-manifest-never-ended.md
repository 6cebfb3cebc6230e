# A lookup on the mount did not end while uploads replaced a manifest

**Found by** reading. With a proxy that let an upload precede each request to the leader, `stat` had not returned after 60 s.

**Cause.** The lookup of a [contended manifest](mount-open-of-replaced-manifest-failed.md) tried later versions without a limit.

**Fix.** After 5 s it returns the status without the content.

**Cost.** The open that follows such a lookup can fail with `ESTALE`.

**Test.** `MountRaceTest.lookupEndsIfManifestIsReplacedBeforeEveryRequest`.
