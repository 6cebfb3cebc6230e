# A run was taken to decode by itself

**Found by** an independent, model-run test of footage by time.

**Symptom.** After a stall between key frames, or with a time-lapse camera, clips were missing, short or empty. After lost frames, the timeline and clips had 7 s of corrupt ones.
A clip of an encoder's second stream in one file did not decode. A change of container after eight restarts broke the download instead of getting status 415.

**Cause.** A run says that bytes arrived without a pause. The planner took it to start with a key frame, to continue any adjacent run, and to have the file's first header.

**Fix.** `StreamHeaders` gives each run its header. `DecodableRuns` attaches the bytes from the previous key frame, or else cuts the run to its first one. Timestamps cannot tell a loss from a paused
encoder, so the frame numbers of H.264 and H.265 decide. Other codecs keep their frames. A clip compares all its headers first. Nothing new is stored, so older recordings are corrected too.

**Cost.** Per pause inside a file, a request reads an index and two small ranges, and one group of pictures if the timestamps jump. MP4 and Matroska also need one small read per earlier pause of the file.

**Tests.** `DecodableFootageTest`, `FootagePropertyTest`.
