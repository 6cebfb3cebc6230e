# Clocks and file ids gave footage a wrong order

**Found by** a model's reading, as known issues of release 0.4.0, and on real processes by an independent, model-run test of clients.

**Symptom.** After a takeover from a recorder whose clock was over 10 s ahead, a clip lacked footage. After a backward step of the clock near a roll-over, clips swapped files, and `tail -f` skipped 10 s.

**Cause.** Runs were ordered by time, within the steps of the clock, and those were counted in the order of the file ids. A recorder opens its next file ahead, so that file can have a lower id than the one with the step.

**Fix.** `RecordingOrder` asks the frames. A file follows the run whose times and timestamps it continues. A successor whose first key frame is among its predecessor's last ones follows it there, whatever their times.

**Cost.** A few reads per step of the clock, and per pair of files that overlap by over 10 s.

**Tests.** `FootageTest.ordersFileThatWasOpenedAheadOfBackwardClockStep`, and the two `…WhoseClockWasAheadAtTakeover`.
