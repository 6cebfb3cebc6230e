# `feed import` merged feeds whose names were not UTF-8

**Found by** an independent, model-run test of daily use.

**Symptom.** From lists in Windows-1252, `/Möller` replaced the feed `/Müller`, with exit status 0. With `-Duser.language=ar`, an ingest server recorded nothing.

**Cause.** Each invalid byte was decoded as U+FFFD, also in the arguments of every command. Numbers were formatted in the JVM's locale, also into a regular expression.

**Fix.** The import refuses such a line by its number, and every command such an argument. Commands run in the root locale.

**Tests.** `FeedImportCommandTest` and `CommandEncodingTest`.
