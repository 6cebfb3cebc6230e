# Protecting footage from its own tokens

A camera's `write` token could run `rm -r --permanent`, and nothing recorded it. It could also delete an empty directory
with `retention forever` and upload into the same path, under its parent's 30 days.

## Which edits weaken retention

The exact rule, that no path's period may fall, lets a token delete a directory whose policy equals the inherited one. But
then it can restore an older tree with a shorter policy at that path. The simpler rule has no such sequence: only an
administrator removes, moves or restores a directory with a policy, or moves anything under a shorter period.

The check runs when the edit is applied. A check at the leader alone would race with a `retention set` that is in the log
but not yet applied. Whether a tree contains a policy or a hold is a count on each ancestor of a marked inode, which a
rename moves along. Searching all policies instead would cost 9,000 walks to the root per directory edit.

## Where a hold is stored

A flag in every inode costs 5 million fields for a few holds, and has no room for a reason. A table by inode id in the
image's header costs nothing per file. A hold binds administrators too, so that lifting it is a separate, audited step.

## Where the audit log is stored

| option | flaw |
|---|---|
| the leader writes a line when it answers | an edit that commits while the leader dies is recorded nowhere |
| a ring in the replicated state | memory and images grow, and any token can push other entries out |
| a file in LeaseFS | the metadata server would need a client, and the file could be deleted |
| **every member writes files when it applies an edit** | reading must merge them; equal lines make that a set union |

Commands such as `override-vote-gate` run without a leader and are not logged edits, so the member that answers records them.

## Changing the format in a rolling upgrade

A released member stops at an entry of an unknown version, and silently ignores an unknown field. So a leader writes the old
version until all members have confirmed the new one. New fields have numbers from 100, which lets one reflective function refuse or
remove all of them, instead of a check per feature.

Image versions 4 and 5 differ in one bit, which no checksum covers. The test that flips every bit of an image found that.
The reader now compares the version with the header.
