# HTTP uploads that lose nothing

## ffmpeg truncated its segments

ffmpeg closes an upload without reading. If any byte from the server is unread then, or arrives later, its kernel sends a
reset and discards what it has not yet sent. ffmpeg exits with status 0. Two kinds of bytes did that.

| Bytes | Fix | Rejected |
|---|---|---|
| the TLS 1.3 session ticket | the server's session timeout is 8 days, for which the JDK issues no ticket | `-Djdk.tls.server.newSessionTicketCount=0` affects the whole JVM, and is lost with another launcher. TLS 1.2 would weaken the port |
| with `-http_persistent 1`, the response to the previous segment | `DeferringEndPoint` withholds successful responses to such an ffmpeg until it pauses for 500 ms | sending no response at all would hang an ffmpeg that reads them |

The second was found by adding that option to the test of the first. Over plain HTTP too, the 18th of 20 segments was cut
and the rest never arrived. The price of having no tickets is a full handshake for every connection.

A proxy in HTTP mode needs each response before it forwards the next request, and passes it on. Behind it, 18 or 19 of 21 files
arrived in three runs, without an error anywhere. The gateway cannot tell such an ffmpeg from another, because the proxy removes the
`Connection` header. The recipe's proxy therefore forwards TCP, and hashes the request line itself; all 21 files then arrive.

## Resumable uploads

The state of an upload is one record in its inode: the owner's token hash and the declared length. A lease recovery
suspends the upload, the writer's close completes it, and `recover-lease` or an append by anybody else removes the record.
So the writer needed no change, and a killed gateway leaves the same state as one that stopped in good order.

The hard case is a request that ends inside a frame. Its acknowledged offset must be durable, and readers must not see the
partial frame.

| Option | Result |
|---|---|
| acknowledge the last boundary | tus-js-client 4.3.1 sends the rest again. tus-java-client 0.5.1 expects its own offset back |
| store the partial frame in a second file | not built: a record-only token cannot read it back, and every request would write twice |
| seal bytes beyond the flush point | not built: recovery, readers and the writer all assume that a closed file ends at its last sealed byte |
| **by kind of upload (kept)** | a file of known length has no name until it is complete, so any offset can be acknowledged. A live one acknowledges boundaries. tus-java-client always declares a length |

A suspended file without a name waits in the trash, as the part of an interrupted `PUT` does. That gives abandoned uploads
an expiry without a mechanism of their own. The random-edit test found one crash here: a resumable, unpublished file without
`keep_incomplete` was removed by its own fence.

Closing the file after each `PATCH` would cost a chunk per request and end every follower. So a gateway keeps the writer
between requests. A kept writer may have been fenced by another gateway without knowing it yet. Its next flush then fails,
and the client repeats the request.

A kept writer skipped the bytes that a client sent again, without comparing them. A client that replaced its partial frame got the
old bytes acknowledged. A fragment can be too large to keep, so a checksum is compared, and a mismatch drops the writer.

Once, by hand, two tus-js-client uploads of live MPEG-TS went through HAProxy while both gateways were killed in turn. Both
files equalled their input byte for byte.

## Manifests

ffmpeg uploads a playlist right after its segment, without waiting for the response. The playlist is small, so it could
appear first, and a player would get the flushed part of the segment with status 200. A manifest therefore waits for the
uploads in its directory. Parsing it for names was rejected, because DASH names segments by template. Two versions of a
manifest can overtake each other in the same way, so the leader keeps the one with the greater file id.

## Verifying the server

ffmpeg 5.1 passes `-tls_verify` to a single output, and `-http_opts` to every upload of the `dash` muxer. The `segment` and
`hls` muxers have no such option, so their recipes go through a local HAProxy. The `fifo` muxer must wrap `segment`, not
`mpegts`: it would otherwise reopen a name that exists. With H.264 from an MP4 its recovery failed with "A non-NULL packet
sent after an EOF", from the bitstream filter that ffmpeg inserts by itself.

## Following with a range

ffmpeg resumes at its offset only if the response advertises ranges, and its MP4 demuxer then reads to the end of the file
first. So `?follow` advertises them for MPEG-TS only. With `Content-Range: bytes N-M/*`, ffmpeg resumed once, and took the
second failure for the end: 249 of 375 frames, with status 0. It now gets a large number for the length.

## Viewers and kernel memory

Downloads have a limit of their own, and the oldest idle connection is closed for a new one. `TCP_NOTSENT_LOWAT` would bound
a stalled download without limiting its window, but Java cannot set it. A fixed `SO_SNDBUF` does the same at the price of a
limit per round trip. 2,500 stalled downloads hold 0.95 GB, or 0.38 MB each; 4,900 used to hold 9 GB.

## What plain ffmpeg still loses

The first measurement had 3 to 42 frames for both SIGTERM and SIGKILL. The reason for the equality was the benchmark: the local
cluster killed a node after 10 s, exactly when the drain ended.

A reset loses only the two frames in flight, but the new file's frames up to its first key frame cannot be decoded. So the time of the
reset decides. The gateway cannot wait for the key frame, because ffmpeg would not send it again. It counts the frames between two key
frames during the drain, and resets when the second last frame of a group starts. That frame is lost because only the next proves its
end. The last one is lost because HAProxy closes without a reset, so that one more write succeeds. The write of the key frame fails,
and the `fifo` muxer repeats it in the new file. All 15 measured feeds then lost exactly 2 frames.

| Tried | Result |
|---|---|
| `flush_packets=1` for the inner muxer | no change; ffmpeg already writes each frame at once |
| a fixed lead of two frames | by reasoning too late for 8 kHz audio, with which ffmpeg sends 3 or 4 frames at once. The lead is now the largest burst plus one |
| resetting anywhere within that lead | one feed in six was reset at its end, and lost a whole group. Only the start of the lead is used |
| HAProxy's `nolinger`, for a reset instead of a close | not used: it would also cut downloads |
