# The type of stdin exempted `record` from a quota

**Found by** an independent, model-run test of the clients. From a pipe it stored 100 MiB under a quota of 1 MiB. From a file it was refused despite `--feed`.

**Cause.** One flag chose both the monitoring and the exemption.

**Fix.** `--feed` makes a named feed. A pipe without it is a live input, as a chunked upload is.

**Cost.** A full quota refuses the start of an unspooled `record` without `--feed`, as the manual says.

**Tests.** `RecordQuotaTest`.
