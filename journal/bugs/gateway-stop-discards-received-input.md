# A stopping gateway discarded input that had already arrived

**Found by** a model's reading of the drain, during an independent test of the gateway. With real processes, ffmpeg sent 200 segments
with `-http_persistent 1` and exited with 0. A SIGTERM of the gateway then left 32 of them, and the stop took 0.6 s.

**Causes.** The drain counted handlers, so it ended between two pipelined uploads, and the close reset every socket with its unread
input. The reset before a key frame likewise discarded the frames that had arrived together with the predicted one.

**Fix.** After the drain, the server stops accepting, and resets a connection only when the kernel's buffer is empty and Jetty waits
for more. An upload that starts meanwhile gets the rest of `drain.timeout`. The reset before a key frame waits for empty input too,
and is postponed to the next key frame if that input had the predicted one. Reporting the end of input from the socket was rejected:
TLS reads the socket before it decrypts the records that it has buffered.

That drain first had a deadline of 6 s after `drain.timeout`, which lost 13 of 50 segments on an overloaded machine, and 19 of 20 while the
chunk servers were paused. The limit for chunked uploads is now in bytes: a sender that has exited can have left only what the socket buffers
hold, and one that delivers 64 MiB more is still there to notice the reset. A 503 ends its connection, so an outage costs
one of the client's timeouts, and not one per segment. The outage of `DrainBacklogTest` is as long as the default `flush.timeout`, at which
a gateway that does not stop fails the upload too. The test therefore raises the client's timeouts, and now checks each segment's content.

**Cost.** A stop lasts until that backlog is stored, and in an outage until the client's timeouts of 60 s have passed. A service manager's SIGKILL still
loses the input.

**Tests.** `DrainTest.storesPipelinedUploadsThatWaitInTheSocket`, `storesLiveUploadThatWaitsInTheSocketAtTheTimeout` and
`storesFramesThatArriveWithThePredictedOne` failed before, and so did `DrainBacklogTest.storesPipelinedUploadsThatOutlastTheDrain`.

**Still open.** A live upload by plain ffmpeg loses the frames in flight at the reset, and its last frame of MPEG-TS, whose end only the
next frame proves. ffmpeg reads no response, and repeats nothing that its kernel has accepted, so no server can end the connection
without a loss. Keeping the last frame would tear it whenever it is partial. `DrainTest.keepsEveryFrameThatPlainUploaderHasSent` shows that
frame's loss. A resumable upload and `record` lose nothing.
