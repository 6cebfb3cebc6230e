# Cameras with long groups of pictures lost footage

**Found by** an independent, model-run test of field reports from other recorders.

**Symptom.** A camera that starts each RTSP session with a key frame, and sends the next after 40 s, was never recorded. One that is joined within such a group lost 260 of 850 frames.

**Cause.** A filter dropped the first group of every such session, because the muxer fails on its missing presentation time if the video has B-frames. Three timeouts of
20 or 30 s then took the wait for a key frame for a fault: the first output, the recorder's alert, and the overlap of two receivers.

**Fix.** No group is dropped. After that failure of the muxer, the next connection fills in the time. The child logs each video frame, so a connection is alive while frames arrive, and
stopped video is detected by its frames. A camera's key frame may take 5 min.

**Cost.** A line of log per frame. A camera with B-frames whose session starts with a key frame is connected twice, each frame then waits for the next, and the first B-frames can have wrong times.

**Tests.** `RtspSourceTest.keepsFirstGroupOfSessionThatStartsWithKeyFrame`, and `CameraScenarioTest`.
