# ffmpeg with `-http_persistent 1` lost its last segments

**Found by** an independent, model-run test of the gateway. A conversion of 200 segments lost the last nine, and ffmpeg exited with 0.

**Cause.** The gateway withheld its responses, but sent them at 64 KiB or after a pause of 500 ms. ffmpeg discards at most 1 KiB or one
TLS record per request, so bytes were unread at its close. Its kernel then reset the connection and dropped the unsent segments.

**Fix.** Any rule for when to send has a stream length at which it loses, so such an uploader gets no successful response at all.
They are dropped above TLS, which keeps the connection usable for errors. An earlier entry rejected this because it would hang
a reader. ffmpeg's muxers open their uploads for writing only and parse no response, and a proxy is recognized by its headers.

**Cost.** An HTTP proxy that forwards `Connection: keep-alive` and adds none of `Via`, `Forwarded` and `X-Forwarded-For` waits for a
response that never comes. The manual already required TCP forwarding for this option.

**Test.** `PipelinedUploadTest.sendsNoByteToPersistentUploader` failed before.

**Still open.** A proxy in HTTP mode needs each response and relays it, so the uploader's close again discards its unsent segments.
The expected failure `PipelinedUploadTest.keepsLastSegmentsBehindProxyThatRelaysResponses` shows it with a model of ffmpeg and of the proxy,
on real sockets. `keepsLastSegmentsBehindProxyThatRelaysNoResponse` is its control.

No fix is possible in the gateway. The lost segments never leave the uploader's kernel, so the gateway sees a complete, shorter stream. It cannot withhold its
responses either: a proxy forwards the next request only after the previous response, and writes its own error at a timeout, which has the same effect.
