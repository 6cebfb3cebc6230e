# `get` and `put` omitted, merged or overwrote files with status 0

**Found by** two independent, model-run tests of the file commands.

| Case | Cause | Now |
|---|---|---|
| a directory renamed during `get -r` was copied as empty | the traversal ignored a missing directory, as suits `du` | reported, status 1 |
| `put -r -f` merged two Latin-1 names | decoding replaced their invalid bytes | each is refused |
| one local directory that could not be created ended `get -r` | its exception left the traversal | reported, and the copy goes on |
| `get FILE exports/` created the file `exports` | `Path` drops a trailing slash | refused |
| `get -r / ""` wrote below the local root | the empty path was concatenated with absolute ones | refused, also by `put` |
| `get FILE /dev/stdout` replaced the redirected file | the link was resolved and renamed over | appended to |

The fixes cost nothing.

**Tests.** `getFailsIfDirectoryIsRenamedDuringTheCopy`, `putRefusesNamesThatAreNotUtf8`, `getWritesOnlyWhereItWasTold` and
`getCopiesTheOtherDirectoriesBesideOneThatCannotBeCreated` of `FileCommandTest` failed before.
