# `record` waited for the key frames of a video stream that the program tables had removed

- **Found by:** An independent, model-run test of the recorder.
- **Symptom:** An MPEG-TS encoder restarted on the same pipe. With another video PID, `record` ignored its key frames for 11 s, and
  275 frames went to the old stream's file. Without video, it never rolled over again, and a restart of `record` stored all of that audio twice.
- **Cause:** The parser only added streams from a program map table. The old video stream stayed the primary one for up to 256 frames of
  another, and `hasVideo` stayed true, so no audio frame was an entry point. Also, a table packet counted as a duplicate by its header and
  its last four bytes, which are stuffing. So a new encoder's first table was ignored in one case of 16.
- **Fix:** `ListedStreams` has the streams of each current program. A stream that no program lists any longer yields the primary role at the next
  frame of another, and a short pause ends its last frame. `hasVideo` is then recomputed. Only a table with a valid CRC, that is current and has one
  section, removes a stream. A duplicate table packet must have the same payload.
- **Not covered:** A multiplex with wrong CRCs, or whose tables have several sections, behaves as before.
- **Cost:** A CRC and a small set for each table, also in the gateway. It was not measured.
- **Test:** `ProgramChangeTest`.
