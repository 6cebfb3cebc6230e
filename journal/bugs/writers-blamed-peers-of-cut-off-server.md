# Writers blamed the healthy peers of a server that was cut off

**Found by** an independent, model-run check of recorded histories under faults.

**Symptom.** One of six chunk servers reached the clients and the leader, but no other chunk server. Four of twelve streams failed after
60 s with an error that named a healthy server. The status was healthy.

**Cause.** A member that cannot forward names its downstream peer, so a faulty head was never suspected. No write succeeded on it, so it
was the least loaded server, and became the head of each next attempt.

**Fix.** One writer sees too few links to tell which end is at fault, and each of thousands would have to learn it again. So chunk servers
report their unreachable peers, and retry them until they answer. The leader covers the failed links between running servers greedily
(`FailedLinks`), gives those servers the highest placement penalty, and raises `chunk_server_cut_off` after 10 s. This helps older clients too.

**Cost.** One field in the heartbeat. A server tries to connect to each unreachable peer, at most 16, every 2 s for up to an hour. A new
file's first flush can still wait until the fault is reported: up to a second if connections are refused, and 5 s if packets are dropped.

**Test.** `PeerPartitionWriterTest`.
