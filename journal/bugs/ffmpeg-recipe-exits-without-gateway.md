# The plain ffmpeg recipe exited while its proxy had no gateway

**Found by** `bench gateway-frames` on an overloaded machine: feeds ended with status 1 and "End of file" before any gateway was stopped.

**Cause.** The proxy accepted a connection and closed it without a response, probably after a failed health check. The `fifo` muxer
does not recover from that error by default.

**Fix.** The recipe and the benchmark pass `-recover_any_error 1`.

**Cost.** ffmpeg also retries after errors that are permanent.

**Test.** No automated one. Against a server that closes each connection for 2 s, ffmpeg exited with 1 without the option, and with 0 with it.
