# Acknowledged input filled the spool's disk, and `record` stopped reading

**Found by** an independent, model-run test of the recorder: the default `--spool-size` on a disk of 128 MiB, and 160 MB of video with one key frame. Restarts did not help.

**Cause.** The spool released its key frame only once that was a quarter of the capacity back, which the disk could not hold.

**Fix.** A key frame can also be [released](restart-in-long-group-of-pictures.md) once the input since then exceeds both one data file and the disk's free space.

**Cost.** A restart before the next key frame then begins a file between key frames, which `record` reports.

**Test.** `SmallSpoolDiskTest`.
