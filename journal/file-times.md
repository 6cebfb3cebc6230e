# The times of a file

## The modification time of a growing file

A recording kept the time of its creation until a chunk was sealed, because the leader is off the flush path. `find ! -newermt` and
`rclone --min-age` therefore took a live recording for a finished one. The time must advance, and never decrease. Only the chosen
option was built.

| Option | Problem |
|---|---|
| an open file reports the leader's clock | a stalled file looks live, and the time goes back at a failover to a slower clock |
| the leader reports when it heard of the last flush | a restarted leader has heard of none, and each member stamps a flush with its own clock |
| the head reports the time with the visible length | a chunk switch changes the clock, and listings of logged pages ask no head |
| log the ids of all flushed files every 2 s | at 100,000 recordings, 50,000 inode updates per second on the apply thread |
| **log one shared time every 2 s, and only the files that started or stopped to grow** | a scan of the open files every 2 s on the leader, and a lag of a few seconds |

Every interface reads the time from the leader's status, so none changed. While all recordings flush steadily, the edit names no
file, and an idle cluster logs nothing. In the simulator, 100 flushes in 20 s took at most 15 edits. The first bound on the lag was 3 s,
and the test measured 3,046 ms: the heartbeat adds to the interval.

The shared time follows the clock back, after each growing file has taken the later time as its own. Keeping the maximum would have
given one wrong clock's time to every later recording.

The new entries changed the simulator's random draws, and `deleteIgnoresFenceOfUnloggedPipeline` failed. Without them it failed too, in
41 of 120 runs with other seeds: it needs a leader that starts from an image, and a simulated member skips an image with a probability of
0.3. The test now has the images written. Its setup still missed in 5 of 40 runs with other seeds, in which the stray replica got no fence:
a delete of the old leader was in transit and removed it. The test now drops that delete, and passes 300 of 300 seeds. Without its 100 ms wait for the delete, 2 of 100 fail.

## A change time that never decreases

A leader whose clock was behind dated a replacement before the `Last-Modified` of the replaced file, so `If-Unmodified-Since` permitted
its deletion.

A maximum over the logged times is not enough. A date is sent once its second is past, which no entry records, so the next change could
get that same second. The leader therefore keeps the highest time that it has stated, and a new leader starts at the second after the
last logged one. An entry carries this clock only while it is ahead of the wall clock. A close sets the change time too.

Modification times stay on the wall clock, so a clock that was far ahead once does not misdate all later files. It only withholds
`Last-Modified` from new content until that time, and the `ETag` still works.

Two reported defects are what RFC 9110 says. Section 13.1.3 names servers that "only honor exact timestamp matches" for
`If-Modified-Since`, and section 13.1.4 makes `If-Unmodified-Since` true for any date after the last modification, so also for a future
time from a listing. Their tests now assert that.
