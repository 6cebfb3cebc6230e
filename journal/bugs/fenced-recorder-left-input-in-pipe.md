# A fenced recorder left its input in the pipe

**Found by** one failure of `SpooledRecordCommandTest` on a busy machine. A paused recorder was taken over, continued, and exited without the 500 bytes that waited in its pipe.

**Cause.** Another thread notifies the recorder of input. The chunk server's fence and the leader's refusal could both arrive before that thread ran.

**Fix.** A recorder with a spool reads its pipe once more before it exits with an error.

**Cost.** None.

**Test.** `FencedRecorderTest` withholds the notification.
