# With open groups of pictures or intra refresh, the frames next to a roll-over played in no file

- **Found by:** An independent, model-run test with stock clients: 105 of 500 frames over five roll-overs with intra refresh, if each file is played alone.
- **Cause:** A decoder that starts at a recovery point needs a whole refresh period. One that starts at an open group omits its leading frames, which
  follow the key frame but refer to the previous group. The previous file ended before both.
- **Fix:** `OverlapFinder` withholds such an entry point until those frames have passed, and the previous file extends over them. Leading frames are
  recognized by their timestamps, and a refresh by H.264's recovery point message. In MP4, the previous file lists only those frames if they are
  in the key frame's fragment. A restart uses the same entry points. No boundary is delayed, and the gateway's scanner is unchanged.
- **Result:** Five encodings in five container layouts, on real processes with kills and stops: closed groups repeated no frame, and each frame played in one file. In a
  further run with seven layouts, 2 of 35 recordings met the open case below, and reported it.
- **Cost:** The key frame is in both files, and in MPEG-TS and Matroska so is the audio of the overlap. Joined files repeat those packets. In MP4 an overlap
  that leaves the key frame's fragment ends with a whole fragment. With intra refresh, a roll-over or a stop waits one refresh period longer, and several with B-frames.
- **Still open:** A boundary after the key frame can come before the frame that shows the dependency. The earlier key frames then predict it, so only a stream's
  first one is wrong: with intra refresh in MP4, whose entry point precedes the sample, and with an open group whose key frame ends a fragment, a cluster, or a block of an unsized
  cluster. `record` says so at that moment. Predicting a dependency for every stream would repeat frames of closed groups after each start.
  Intra refresh of other codecs, or of more than 1,022 frames, is not recognized. ffmpeg also logs one missing reference at the start of an
  open group of H.264, which only a new encoding could avoid.
  The same happens [after a restart at a closed key frame](restart-forgets-open-groups.md).
- **Test:** `OverlappingFilesTest`, `StreamSplitterTest#keepsEveryFrameOfIntraRefresh`, and in `EncodedClipTest` `keepsFramesOfOpenGroupsOfPictures` and
  `closedGroupsOfPicturesDoNotOverlap`. `overlapsAtFirstIntraRefreshOfMp4` and `StreamSplitterTest#keepsEveryFrameOfOpenGroupsOfPictures` are expected failures.
