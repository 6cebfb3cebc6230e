# On the mount, `..` of a moved directory is its old parent

**Found by** an independent, model-run test of the clients: a program held `/inbox/job` open, another client moved it to
`/archive/job`, and `../notes` gave `/inbox/notes`.

**Cause.** The kernel resolves `..` from its own directory entries without a request, and moves an entry only when a lookup finds
the directory under another name.

**Not fixed.** These were considered:

- The mount cannot refuse or redirect the request. It gets only a lookup of `notes` in `/inbox`, the same as from a program that
  holds `/inbox` open.
- FUSE has notifications that drop an entry, but none that moves one, and a dropped entry keeps its parent.
- The mount could poll for the new path and look it up. That only shortens the interval. It also needs a request for the path of a
  directory id, for every directory that the kernel knows, because a working directory has no handle.

**A failed attempt.** With the mount option `default_permissions`, the kernel sends `getattr` for the moved directory before it resolves `..`. A prototype that let
another process look up the new path before that reply passed the test. But the option applies to every inode, so each open sends `getattr` too, and the mount cannot tell that from a `stat`.
A `stat` must wait for the exact length of a live file, and an open must not. On real processes with paused chunk servers, an open that had taken 2.4 s failed with `EIO` after 61 s.
Caching a file's attributes would avoid that request, and make `stat` stale. Both are worse than this bug.

A `stat` of the new path corrects the entry.

**Test.** `MountRaceTest.parentOfMovedDirectoryIsItsNewParent`, an expected failure.
