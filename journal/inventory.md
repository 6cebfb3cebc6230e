# Starting without a listing of the replica files

## Problem

With one file per replica, a start with 375,000 replicas took 26 s of a modelled hard disk, 20 s of it for the listing. The listing was also
one call. A start gives up a disk whose call takes 10 s, and a running server one whose call takes 60 s. That followed from the code, and was not run.

## Options

| Option | Verdict |
|---|---|
| A snapshot, corrected by a listing in the background | The server would claim or hide replicas for minutes after every crash |
| Changes in the journal | A journal on an SSD can be lost or rolled back, and its records are trimmed |
| Subdirectories by age, each with a list that its `ctime` validates | Also detects other programs, but every existing file must move |
| **A write-ahead log of names on the data disk** | Chosen. It rolls back with its directory, and any doubt means a listing |

The log wraps the `Disk`, so the migration cannot bypass it. A name costs a sync before it changes. Callers announce names when they queue
a task, so 596 deletions share fewer than 60 syncs. One background listing serves to write the file, to shorten it, and to verify it after a start.

- A damaged last batch looks like an interrupted one, so any invalid byte discards the whole file.
- Deleting the file succeeds in the mount point of an unmounted disk. The deletion therefore counts only if `replicas/` is visible.
- Release 0.3.0 would change the directory without the log. A disk gets one only once it has a replica that 0.3.0 refuses.

## Results

`bench restart`, in seconds of the modelled disk. The model now also charges two seeks for each file that a start opens.

| | Starts | Read, MB |
|---|---|---|
| before | 26 | |
| the inventory | 7.2, 6.6, 4.5 | 438 to 696 |
| and a journal that retains 16 MiB per open replica, not half of its size | 6.3, 5.2, 3.2, 4.2, 6.3 | 266 to 532 |

The processor adds 1.1 to 2.4 s on a busy machine. **Three of five starts miss the target of 5 s.** The inventory is about 20 MB. The rest is the journal's replay and
the verification of every open replica, which the shared log avoided with a stored index. By arithmetic, a thousand open replicas of 32 MiB would take over 200 s.
A stored index per open replica is the next step.
