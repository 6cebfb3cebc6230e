# Playing a long fragmented MP4 in a browser

Chromium's demuxer visits every fragment of a seekable MP4 that has no index, before it shows a frame.

| Option | Result |
|---|---|
| a player that bisects the file, on Media Source Extensions | not built: it helps only pages that include it, and needs an MP4 parser in JavaScript |
| read the `mfra` box at the end | live and interrupted recordings have none |
| **the gateway inserts `sidx` boxes (kept)** | works in a plain `<video>` element and in ffmpeg, with the file unchanged on disk |

The gateway still has to find the fragments. Each offset comes from the previous box, so 1,800 reads would wait for each
other. Sixteen threads therefore search parts of the file for `moof` and follow the boxes from there. A sequential pass uses
their results as a cache, so a false signature inside media data cannot change the index.

For 30 minutes in 1,800 fragments, the first frame takes 7.2 to 7.8 s without the index, 1.3 to 1.5 s while a new gateway
builds it, and 0.3 s afterwards. The parallel search was not measured by itself, nor on hard disks, for which it is meant.

## What the index must list

The first attempt already played and seeked in Chromium. Only counting ffmpeg's frames after a seek showed its gaps.

| Index | After a seek |
|---|---|
| key-frame fragments of the video track | with 0.3 s fragments, 33 of 50 frames: the demuxer jumps to the next listed fragment |
| every fragment, video track only | with one fragment per track, a second of audio was missing |
| every fragment of every track, audio times aligned to the video's | one audio packet from the start of the file came first |
| **every fragment of every track (kept)** | no gap. It may start one key frame early, as with ffmpeg's own `global_sidx` |

An index of a live file grows and shifts every later offset, so `?indexed` redirects to a URL that names one length.

## The plain URL

Users paste plain URLs into pages, and directory pages link to them, so `?indexed` alone left the usual case slow.

| Option | Verdict |
|---|---|
| serve the index at the plain URL to everyone | changes the bytes of downloads, and of S3 and range clients |
| serve it at the plain URL to media elements only | one URL with two sets of offsets; a cache or a player that mixes them gets garbage |
| make directory pages link to `?indexed` | "save link as" would no longer give the stored file, and players on other pages gain nothing |
| **redirect a media element's request for `bytes=0-` to `?indexed=LENGTH` (kept)** | one more round trip; each URL keeps one content |

The redirect is safe only if the player then asks the target for every later range. The test shows that for Chromium, also when
it opens the file as a document first. Other browsers were not tested, so the redirect also requires `Sec-CH-UA`.

The plain URL went from 7.2 to 7.8 s to 1.40 s on a new gateway, and 0.35 s afterwards (one run; a second run on an oversubscribed
host took 2.21 s and 0.50 s).

## Links

The signature is a path component, not a query parameter. A player drops the query when it resolves the relative URLs of
an HLS playlist, and keeps the path.

## The page of a feed

The page is static, and uses only the public timeline, playlist and clip requests. Its scripts differ from the page only in the query, so they
load below a signed link without a public route. hls.js comes from a WebJar: the build needs no npm, and the page no other host.

A browser whose URL has a user name and password refuses `fetch` of a relative URL, and `history.replaceState` with an absolute one. The first
version met the second rule, and showed the token in its error message.

The front page needs each feed's directory, but a feed's name can be a directory, a pattern, a path or a label. The leader derives it from the name and
the latest file, and omits a feed unless the token covers both.
