# An encoder that restarted with another format got no new file

- **Found by:** A model-run review of the recorder, and shown by the test below.
- **Symptom:** After a change between MPEG-TS and MP4 or Matroska on one pipe, the new stream continued the old file. Every byte was
  stored, but no later file played.
- **Cause:** The scanner searched for no header inside MPEG-TS, and never for the start of MPEG-TS.
- **Fix:** A header inside MPEG-TS starts a stream if the packets have ended 512 bytes later; otherwise it is payload. Inside MP4 or
  Matroska, a packet that starts a program or service table and two more packets start a stream.
- **Cost:** A spooling recorder passes over MPEG-TS once more, byte by byte. MP4 or Matroska that carries MPEG-TS outside an attachment is
  split there. A change to packets of 192 or 204 bytes is not recognized.
- **Test:** All eight cases of `StreamSplitterTest#startsNewFileIfEncoderRestartsWithAnotherFormat` failed before.
