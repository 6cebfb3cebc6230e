# A paused feed with two encodings counted as two cameras

**Found by** an independent, model-run test of the playback fixes.

**Symptom.** A camera that encodes each session separately had two receivers. Once its feed was paused and no longer listed, all playback of it was refused with "holds several feeds".

**Cause.** The leader counted only the feeds of open and last closed files. A feed that has ended is listed for a day, and the directory of an earlier day has no such file.

**Fix.** An ingest feed whose directory contains the path counts too.

**Cost.** One lookup for each name of the path.

**Test.** `FootagePagesTest.reportsDefinedFeedWhoseDirectoryContainsPath`.

**Still open.** A day after `feed rm`, such footage plays only file by file.
