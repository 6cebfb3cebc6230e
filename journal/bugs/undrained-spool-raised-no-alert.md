# A spool that could not be drained raised no alert

**Found by** a model's reading of the ingest servers' fixes, and then shown in the simulator.

**Symptom.** The only copy of some footage stayed in a spool that was damaged, hung or cut off from the chunk servers, while every feed was `recording` and the cluster had no alert.

**Cause.** The alerts followed the states of receivers, and a spool that is being drained has none.

**Fix.** The server's own loop reports a spool that takes no more input and has uploaded nothing for 1 min, whatever the reason. The leader raises `ingest_server_failed`.

**Cost.** An outage of the chunk servers can raise this alert beside the others.

**Test.** `SpoolDrainAlertTest`.
