# Leads on uploads that broke no promise

All are from independent, model-run tests of the gateway and of stock clients.

| Lead | Verdict |
|---|---|
| A slow `PUT` of a manifest gets 201, and its version is discarded | On real processes, the slow version stayed if it was alone, and if a later upload broke off. It was discarded only if an upload that started later had completed. That is the documented order, and equals the slow version being replaced at once. An error in its place would make ffmpeg's close [drop its unsent segments](persistent-ffmpeg-loses-last-segments.md) |
| A killed gateway's file stayed open for 178 s on an overloaded machine | The original logs were not available. By reading, the lease clock advances by capped ticks, and a new leader grants up to six lease timeouts, or 180 s, while sessions reconnect. Both are documented, and no byte is lost. With 48 busy loops on the four cores of the cluster, the file closed 28 s after the kill, in one run |
| `souphttpclientsink` exits with 0 after a 400 for `Content-Range` | Not run again. The gateway refuses and logs the request, as documented |
