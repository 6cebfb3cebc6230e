# A follower that lagged, paused or reconnected needed a leader

- **Found by:** Independent, model-run tests of the clients and of recovery.
- **Symptom:** During an outage of the metadata servers, a follower stalled and failed after 60 s if it was 2 s behind, made no
  call for 5 s, or lost its connections to the chunk servers once. The writer went on.
- **Cause:** The watches on the open chunks stopped after 5 s without a wait, and only a chunk list opened or reopened one. A
  read whose replicas had all failed once also forgot their locations.
- **Fix:** The watches start with `setFollowing`, last for 10 minutes after the last wait or read, and are reopened while a list
  is late. A follower's lists start at its first open chunk. A read tries the old locations again if a list takes over 1 s.
- **Cost:** A follower that is dropped without `close` lists its chunks once a second for 10 minutes, not for 5 s.
- **Test:** `ReaderOutageTest#followerThatPausesAndReconnectsContinuesWithoutLeader`,
  `followerThatLagsBehindChunkSwitchContinuesWithoutLeader` and `readWhoseReplicasAllFailOnceContinuesWithoutLeader`.
