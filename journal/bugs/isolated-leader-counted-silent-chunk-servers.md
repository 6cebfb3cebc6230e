# A leader whose packets to the chunk servers were dropped stayed for 40 s

**Found by** an independent, model-run test with a history check, on real processes.

**Symptom.** The handover took 40 s instead of 10 s, and a new file's first flush waited as long.

**Cause.** The members compared their open report connections, which outlast dropped packets by 30 s.

**Fix.** They compare the servers that have sent a message in the last 2 s.

**Cost.** None.

**Test.** `LeaderContactsTest`.
