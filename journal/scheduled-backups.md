# Scheduled backups

## Problem

A restore loses the edits since its backup, and nothing made one unless the operator wrote a job. Such a job failed silently, and also during every upgrade, because the
client refused an image of a later version.

## Who writes

| Option | Verdict |
|---|---|
| Every member copies its last image | No extra work, but an image has no flush points of open files, can be hours old, and a follower cannot tell that its log is an old copy |
| A job around `admin backup` | It needs a stored admin token, and nobody is alerted when it stops |
| **The leader, by the checks of `admin backup`** | Chosen: a read barrier excludes a deposed leader, and a majority of the chunk servers must have confirmed the log |

The time of the last backup is not logged. The directory is the only state, so a failover continues the schedule, a deleted backup is replaced, and an old log cannot claim a backup that does not exist.

## Retention

Deleting by age is unsafe twice. A clock that jumps ahead expires everything. And after a restore of the wrong backup, or an accepted loss, new backups would push out the only one with the lost edits.
So backups are ordered by generation and log index, days are counted only if they have a backup, and the last backup of each generation stays. A leader that finds a backup ahead of its own
log writes nothing and raises the alert. That is the only sign of a loss that no chunk server has seen.

A leader that is paused during its write can resume after its successor has written. Names never collide, and both derive the same deletions from the directory, so no lock is needed.
The successor deletes the other's temporary file, whose rename then fails.

Six recent backups and seven days are at most 12 files. Keeping every backup of a day would be 144.

## The alert

A failed write alerts at once. A refusal, as while most chunk servers are away, alerts after two intervals and a minute, and so does a write that hangs. With no directory set there is only a
note in `admin status`: an alert would mark every local cluster as unhealthy. If only some members have one, the status reports a leader that lacks it.

Not measured: the cost of a backup every ten minutes at 312 million chunks. It is one more image write and one read.
