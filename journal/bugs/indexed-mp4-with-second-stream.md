# `?indexed` mixed the fragments of two streams

**Found by** a model-run review of the gateway, and shown by the unit test below.

**Cause.** The scanner skipped a second `moov` box, as from an encoder that restarted on one pipe or from `record --append`. It listed
the later fragments with the first header's tracks, and with times that start again at zero, so a seek could get either stream.

**Fix.** A file with a second `moov` box has no index. `?indexed` serves it unchanged, and `?follow&start` gets 400.

**Cost.** A browser reads the header of every fragment of such a file before it plays.

**Test.** `Mp4IndexerTest.fileWithSecondStreamHasNoIndex` failed before.
