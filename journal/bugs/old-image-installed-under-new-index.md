# A metadata server installed its old image under the index of a downloaded one

**Found by** an independent, model-run test with disk faults. One listing of `raft/images` failed at a follower's start, by an I/O error or because the directory was briefly unmounted. The follower
downloaded an image and showed the leader's index. Once it led, acknowledged edits were undone, without an alert.

**Cause.** The server reads its image before JRaft starts, and keeps it for JRaft's first load. JRaft lists the directory again, and takes a failure for no image. Its first load was then the download.

**Fix.** The start fails unless JRaft has found the image that the server has read. So its first load is always that image.

**Cost.** Such a server exits, and needs another start.

**Test.** `ImageLifecycleTest.refusesToStartIfTheImageVanishesFromTheSecondListing`.
