# A hung disk exhausted the direct memory of a small chunk server

**Found by** an independent, model-run test of the chunk server. With `-Xmx320m` and 60 cameras, a disk that hung for 15 s ended the server.

**Cause.** Direct memory is limited to the heap size, but writes could hold 512 MiB and reads twice 192 MiB. Each received copy could hold 8 MiB more.

**Fix.** `BufferLimits` derives all of them from the heap size and the disk count. The copies to one disk share a limit.

**Cost.** Smaller windows below a heap of 2 GiB. With 2 GiB and twelve disks, the limits are three quarters of the earlier ones.

**Test.** `BufferMemoryTest`.
