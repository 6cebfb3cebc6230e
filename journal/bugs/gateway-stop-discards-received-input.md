# A stopping gateway discarded input that had already arrived

**Found by** a model's reading of the drain, during an independent test of the gateway. With real processes, ffmpeg sent 200 segments
with `-http_persistent 1` and exited with 0. A SIGTERM of the gateway then left 32 of them, and the stop took 0.6 s.

**Causes.** The drain counted handlers, so it ended between two pipelined uploads, and the close reset every socket with its unread
input. The reset before a key frame likewise discarded the frames that had arrived together with the predicted one.

**Fix.** After the drain, the server stops accepting, and resets a connection only when the kernel's buffer is empty and Jetty waits
for more. An upload that starts meanwhile gets the rest of `drain.timeout`. The reset before a key frame waits for empty input too,
and is postponed to the next key frame if that input had the predicted one. Reporting the end of input from the socket was rejected:
TLS reads the socket before it decrypts the records that it has buffered.

**Cost.** A stop takes up to 6 s after `drain.timeout`, in place of 5 s. Input that is unread by then is still lost: on an overloaded machine,
13 of 50 segments in one of two runs. The expected failure `DrainBacklogTest.storesPipelinedUploadsThatOutlastTheDrain` shows it.
A drain without a deadline would never end while the cluster is down, and a service manager's SIGKILL would lose the same input.

**Tests.** `DrainTest.storesPipelinedUploadsThatWaitInTheSocket`, `storesLiveUploadThatWaitsInTheSocketAtTheTimeout` and
`storesFramesThatArriveWithThePredictedOne` failed before.

**Still open.** A live upload by plain ffmpeg loses the frames in flight at the reset, and its last frame of MPEG-TS, whose end only the
next frame proves. ffmpeg reads no response, and repeats nothing that its kernel has accepted, so no server can end the connection
without a loss. Keeping the last frame would tear it whenever it is partial. `DrainTest.keepsEveryFrameThatPlainUploaderHasSent` shows that
frame's loss. A resumable upload and `record` lose nothing.
