# The mount

## Problem

Editors need a path. A live recording must grow in it, and a replaced file must never be mixed with its successor.

## Which binding

| Option | Verdict |
|---|---|
| jnr-fuse (MIT) | Binds only libfuse 2's API of paths. |
| jfuse (LGPL 3) | The same API of libfuse 3, and its licence would be the only copyleft one in the archive. |
| libfuse 3's low-level API through `java.lang.foreign` | Chosen: twelve functions and ten callbacks. The library is the system's, and is not shipped. |

The API of paths gives a name one node id for as long as the kernel remembers it. An old descriptor and a new one then share
one page cache and one length, and `fstat` sends no file handle, so the old descriptor reports its successor's length.
This was concluded from the interface, and neither binding was built. With the low-level API a node is a file id. A closed
file's node also has a fixed length, so that no cached page ever ends in padding that an append would make visible.

## The page cache

One file of 2 GB over TLS, from the servers' page cache, on an idle 32-core virtual machine. Three reads each, in MB/s.

| Variant | Mount | Java client in the same run |
|---|---|---|
| page cache, synchronous requests | 907 to 947 | 1,745 |
| page cache, asynchronous read-ahead by the kernel | 529 to 582 | 2,160 |
| direct I/O, reads of 128 KiB | 1,436 to 1,467 | 1,745 |
| a second read from the page cache | 9,700 to 11,600 | |

**Wrong guess:** that the kernel's asynchronous read-ahead would hide the round trip. Its window is 128 KiB unless root
raises it, and it was slower. The likely cause is that two threads then deliver a handle's reads out of order, and each
backward seek discards the client's own read-ahead.

The page cache costs a third of the first read, which is the only read of most large recordings, and gains tenfold on
later ones. So files of up to 64 MiB are cached and larger ones are not; `--cache-limit` moves the boundary.
