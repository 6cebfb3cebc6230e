# `admin backup` replaced a symbolic link, and left the old backup at its target

**Found by** a model-run review of the commands. With a link to another disk, the command exited with 0, but the new backup was
beside the link, and the other disk kept the old one.

**Cause.** The final rename replaced the link itself. `credentials` and `cluster` wrote their files in the same way, and so did `get`
if the link's target was missing.

**Fix.** The rename replaces the link's target. A link without a target is refused, because its disk may not be mounted.

**Cost.** None.

**Test.** `SymbolicLinkTest`.
