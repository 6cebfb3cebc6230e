# Timelines and clips counted frames without a picture

**Found by** independent, model-run tests of cameras' known behavior and of footage by time.

**Symptom.** A timeline counted the start of an upload that began between key frames. After a loss that included a key frame, a clip kept corrupt frames unless the wrapping frame numbers of H.264 or H.265 showed it.

**Cause.** A timeline reads nothing of a file with one run. Only frame numbers told a loss from an encoder's pause.

**Fix.** If a new file's first mark is no key frame, its second mark starts another run, so the timeline inspects it. A group of pictures that lasts exactly two or more of its neighbor's intervals, with another count of frames, has lost a key frame, in any codec. An encoder that pauses makes its next key frame after the usual count, or at once.

**Cost.** A jump of the timestamps inside a group reads up to three groups.

**Tests.** `DecodableFootageTest.startsTimelineAtFirstKeyFrameOfUpload`, `showsNoFootageForUploadWithoutKeyFrame` and `omitsFramesAfterLostKeyFrameThatIntervalShows`. `FootagePropertyTest` now checks the timeline of every feed.

**Still open.** Files of release 0.4 have one run, and inspecting each stream's start would make a timeline of 10,000 restarts read 20,000 times from disk. A loss within one group, or beside no whole group, has the same headers and timestamps as a pause if its frame numbers continue. Only a decoder could tell them apart, and omitting the frames of a pause would hide good footage. A loss without a pause of 2 s has no mark, so a clip has its frames as stored. Later seeds found that a hidden loss right after a key frame is missed too, which has not been traced.
