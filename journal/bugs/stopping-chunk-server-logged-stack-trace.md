# A stopping chunk server logged a stack trace

**Found by** two independent, model-run tests, as a `RejectedExecutionException` at `SIGTERM`.

**Cause.** The accepting loop began its shutdown while it still listened, and could not register a socket that it then accepted.

**Fix.** The listening socket closes first.

**Cost.** None.

**Test.** `AcceptShutdownTest` forces the race.
