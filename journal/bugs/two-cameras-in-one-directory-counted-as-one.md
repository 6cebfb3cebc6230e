# Two cameras in one directory counted as one

**Found by** a model's reading, and by an independent, model-run test of the pages in Chromium.

**Symptom.** With `/flat/cam1.ts` and `/flat/cam2.ts`, a clip of `/flat` switched between the cameras, and the front page had one row for both. It also linked a feed with a label to its latest day alone, and had a second, stopped row for a camera whose spool had been drained.

**Cause.** A file does not store its feed, and two cameras look like two encoders of one. The front page took the parent of each feed's latest file.

**Fix.** The leader's walk reports whether it met the files of none, one or several feeds, and a drain counts as its camera. Different frames for one time are refused after 5 s with several feeds, after 60 s with none, and never with one. The front page omits drains, removes a date from the end of a directory, and links cameras that share a directory to their latest files.

**Cost.** Once the leader has forgotten a feed, a drain of over 60 s from a second encoder is refused too. Each of its files still plays.

**Tests.** `OverlappingFootageTest.refusesTwoCamerasInOneDirectory` and the two after it, and `FrontPageTest`.

**Still open.** If the leader has forgotten all but one of a directory's cameras, they count as one. That needs the feed in each inode, whose run has no spare bit.
