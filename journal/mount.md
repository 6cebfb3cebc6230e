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

The first decision was to cache files of up to 64 MiB and to read larger ones directly. But a direct read costs two thread
switches whatever its size, so reads of 32 KiB got 26 to 30% of the Java client's rate.

The guess about the order was right. A handle now keeps the bytes that a short forward seek passes over, and serves the late read
from them. On a busy machine, for guidance only, that took cached reads of 32 KiB from 540 to 600 MB/s (synchronous) to 910 to 1,200.

| Option | Verdict |
|---|---|
| poll `/dev/fuse` after a reply | not built: the idle threads would have to stop reading it, and it occupies a core |
| push read-ahead into the page cache with `notify_store` | not built: it blocks on pages that a pending read has locked |
| **the page cache for every closed file, with asynchronous read-ahead (kept)** | one rate for every read size, `mmap` works, and a second read is ten times as fast |

| MB/s, first read of 1 GB over TLS | Java client | 32 KiB | 128 KiB | 1 MiB |
|---|---|---|---|---|
| direct I/O | 1,823 | 468, 495 | 1,259 | 1,377, 1,498 |
| page cache | 2,042 | 1,031, 1,065 | 1,086 | 1,027, 1,058 |

The price is a quarter of the rate for reads of 1 MiB; `--cache-limit` restores it. These figures and those below are from the last
of three alternated runs on a virtual machine of 32 cores. The host was oversubscribed during the first two, in which the Java client
ranged from 166 to 1,090 MB/s, and reads of 32 KiB got 25 to 47% of it through the page cache.

A cold seek with a read of 256 KiB was compared only on a busy machine. Through the cache, three passes of 200 seeks each had medians of 5.7
to 9.6 ms and a p99 of 30 to 55 ms, against 5.8 to 12.9 ms and 31 to 149 ms with direct I/O.

On an idle machine, three passes through a new mount had medians of 15.3, 10.9 and 7.8 ms, and a p99 of 137, 31 and 27 ms. The one
earlier run with direct I/O had 5 ms and 44 ms, so the cache may cost a few milliseconds.

## Small files

`cp -r` handles one file at a time. A trace showed three equal waits per file: the lookup and the open at the leader, and the read at
a chunk server. The open must ask the leader, because it has to find the file that the path names now. The other two can be
prefetched.

| Option | Verdict |
|---|---|
| `readdirplus` | not built: `cp -r` reads all names first, so the attributes expire after 1 s, before most are used |
| fetch every small file of a listed directory | not built: browsing a directory would load disks that flushes wait for |
| **predict from three consecutive accesses in name or inode order (kept)** | fetches at most 16 entries that are not used |

| Files of 37 KB per second, two passes | Before | After |
|---|---|---|
| `ls -l` on the mount (one pass) | 858 | 4,506 |
| `cp -r` from the mount | 160, 222 | 203, 269 |
| `put -r`, with 128 instead of 16 small files at a time | 292, 347 | 521, 561 |
| `get -r`, the same (one pass) | 475 | 667 |

**Wrong guess:** that `cp -r` would be three times as fast with one wait of three. A second trace shows that the lookup and the read are gone, and the open
is now 80% of a file's time. Starting the prefetches in groups, so that fewer opens wait behind one at the leader, gained
nothing measurable: three passes on an idle machine then gave 146, 232 and 235 files per second, and `put -r` 408 to 510. The rates of `put -r` and `get -r` include the start
of a JVM, and the "after" column includes the servers' ahead-of-time cache and other changes of the same period.

The prefetch of statuses was later removed, because [it made opens wrong](bugs/mount-opens-renamed-file.md).

## All interfaces at `64df95c`

`benchmarks/scripts/measure-interfaces` reads one cached file of 2 GB and 1,000 files of 37 KB over TLS, on an idle machine of 32 cores.

| | Java client | mount | `leasefs cat`, `get -r` | HTTP | S3, with rclone |
|---|---|---|---|---|---|
| large file, MB/s, three reads | 1,851 | 1,290 to 1,630 | 520 to 810 | 560 to 690 | 540 to 620 |
| small files per second | | 168 | 483 | | 770 |

The mount's rate is for reads of 128 KiB or more; reads of 32 KiB get 510 to 590 MB/s. A cold seek and a read of 256 KiB through
it take 5 ms at the median and 44 ms at p99.

## No page cache for live files

`sendfile` can hold a padded page while the length grows, and FUSE cannot wait for it. Dropping pages before each raise only narrowed that window.
The mount now refuses a read of a live file that would fill the page cache, which it recognizes by the missing lock owner. `EINVAL` is the error after which
programs fall back to `read`. The cost is a private `mmap` of a live file, and `sendfile` on a kernel that does not bypass the cache.

The store that raises the kernel's length must not create a page either, and a real last byte does if it is the first of its page. So every store is now
from the null address, written to the device directly. `stat` no longer reads a byte, and the mount no longer uses `fuse_bufvec`, whose size changed in libfuse 3.17.

Loading `libfuse3.so.4` was enough for `cat`, but the mount's tests then hung in their first `stat`. conda-forge's 3.18.2 is built without `statx`, and in that
configuration sends no reply to the request (3.18.3 does). The mount now refuses that request itself.
