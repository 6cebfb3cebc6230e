# A delete succeeded after the fence of another pipeline's replica

**Found by** a model's reading of `DelayedDeletes`, and reproduced in the simulator; not shown on real processes. An abandoned creation attempt had left an empty replica of an open
chunk on a server outside its pipeline. The fences of the members were delayed, and the metadata servers restarted from an image. The retried delete succeeded although no member was fenced.

**Cause.** Any fence result with the chunk's id counted. A leader that has applied the delete itself takes such a replica for stale, and does not fence it. One that starts from an image fences it.

**Fix.** A result counts only if it names the logged pipeline id. A server before 0.3.0 omits that id, and its result counts only if it is a member.

**Cost.** None.

**Test.** `OpenFileNamespaceTest.deleteIgnoresFenceOfUnloggedPipeline`.
