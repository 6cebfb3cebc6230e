# Chunk servers exited without a logged cause under resource limits (not reproduced)

**Found by** an independent, model-run test of the core. It lowered `RLIMIT_NOFILE` and `RLIMIT_FSIZE` of running servers and restarted them at random. Two
exited with status 1, and their logs had no cause.

**Tried.** The same three faults ran on three servers under two recordings, for 150 s with the `log` store and 120 s with the `file` store. The servers
logged through a pipe. There were five exits. Each was a process whose descriptor limit fell during its start, and each printed "Too many open files". No
server that had started exited.

**Likely explanation.** `RLIMIT_FSIZE` also limits a log that is redirected to a file, so the message of such a failed start could not be written. The
original logs no longer exist, so this is not proven.
