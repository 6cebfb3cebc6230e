# On the mount, `..` of a moved directory is its old parent

**Found by** an independent, model-run test of the clients: a program held `/inbox/job` open, another client moved it to
`/archive/job`, and `../notes` gave `/inbox/notes`.

**Cause.** The kernel resolves `..` from its own directory entries without a request, and moves an entry only when a lookup finds
the directory under another name.

**Not fixed.** These were considered, and none was built:

- The mount cannot refuse or redirect the request. It gets only a lookup of `notes` in `/inbox`, the same as from a program that
  holds `/inbox` open.
- FUSE has notifications that drop an entry, but none that moves one, and a dropped entry keeps its parent.
- The mount could poll for the new path and look it up. That only shortens the interval. It also needs a request for the path of a
  directory id, for every directory that the kernel knows, because a working directory has no handle.

- With `default_permissions`, the kernel should send `getattr` for the moved directory before it resolves `..`. The mount could ask the leader for
  the new path and look it up through its own mount point before it replies. That adds a request per path component and needs a new request to the
  leader. The mount would also wait for itself while the kernel holds locks for the caller. It is the one design that could close the interval.

A `stat` of the new path corrects the entry.

**Test.** `MountRaceTest.parentOfMovedDirectoryIsItsNewParent`, an expected failure.
