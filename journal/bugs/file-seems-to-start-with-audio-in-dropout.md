# A file that started in a video dropout seemed to begin with 14 s of audio

- **Found by:** An independent, model-run test of the recorder, as a lead.
- **Symptom:** After a restart of `record` during a 14 s dropout of the video in MPEG-TS, the next file played audio only at first.
  `ffmpeg -i FILE -c copy x.mp4` failed with "dimensions not set".
- **Cause:** Not a bug: the file starts at a key frame, as documented. Its packets are the PAT, the PMT and then that key frame. With B-frames, the encoder gives the
  first two frames after the dropout decoding times from before it (presentation time 21.52 s, decoding time 7.40 s), so the muxer sends them ahead of the dropout's audio.
  ffmpeg probes only the first seconds, in which it decodes no picture. With `-analyzeduration 30M` the same command succeeds, and a decoder outputs all frames of the file without it.
- **Fix:** None. A roll-over that falls on this key frame gives the same file.
- **Cost:** None.
- **Test:** None was added. The packet order was read from the recorded file with `ffprobe -show_entries packet=pts_time,dts_time,pos,flags`.
