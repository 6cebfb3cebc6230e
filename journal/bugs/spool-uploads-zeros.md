# The spool uploaded zeros that it had never received

- **Found by:** A model-run audit that cut the power of a recorder's disk.
- **Symptom:** A recording held 3,456 zeros. The first repair trimmed trailing zeros after a change of the boot id. It missed
  a disk that drops writes without a reboot, and cut intact input that ended in a zero, with all later data files.
- **Cause:** A file system can store a file's size without its last bytes, and nothing in the spool could tell those from
  input.
- **Fix:** Spool format 2 stores a CRC32C for each page of each appended block. The recorder copies a block from the pipe
  with `tee`, writes its checksums, and only then splices it, so SIGKILL still loses nothing. Data files never change; the
  rewritten offsets of MP4 and Matroska are applied when bytes are read. Damage costs only the groups of pictures that it
  touches.
- **Cost:** A new format, which 0.2.0 refuses. One more copy of the input and one more small write per block, and a second
  read before each upload. A restart reads the backlog twice before it reads stdin.
- **Test:** `SpoolFaultTest#dropsZerosThatWereNotInput`, `keepsZerosThatWereInput`, `losesOnlyDamagedGroupOfPictures`,
  `refusesToUploadBytesThatChangedOnDisk` and `continuesSpoolOfVersion1`.
