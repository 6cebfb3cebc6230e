# Estimated footage was misplaced, and two cameras mixed

**Found by** independent, model-run tests of footage by time and of daily use.

**Symptom.** Forty files without capture times showed false gaps, and a clip swapped some. A file that was uploaded below a feed was spliced into clips of recorded footage.
A clip of two cameras' parent alternated between them if their files were short, or had no capture times.

**Cause.** Beyond 32 files, an estimate used a neighbor's bit rate. Only the timeline subtracted marked times from estimates. The check for two feeds measured each pair of marked runs alone.

**Fix.** Each file is probed. An estimate never shares a time with marks: a file that is older than the marked ones ends where they start, and a newer one is omitted. `SingleFeedCheck` sums the overlap of two directories.
Estimates must overlap by more than one file's duration, because a spool that is uploaded late gives its files one modification time.

**Cost.** Three small reads per estimated file in the range, where 32 files were the most.

**Tests.** `OverlappingFootageTest`.
