# Flush points at container boundaries

A flush is atomic, so a recording is playable after any crash if every flush point is a boundary of its container.
ffmpeg's HTTP chunks and a pipe's reads are not such boundaries.

## Which offsets

A clip of H.264 with B-frames and AAC was cut, and decoded by ffmpeg 5.1 with `-xerror -err_detect explode`.

| Cut | Decodes with an error |
|---|---|
| fragmented MP4 at any byte | 99 of 100 |
| fragmented MP4 after a box other than `mdat` | each `ftyp` and `moof`; `moov` without a fragment too |
| MPEG-TS at a multiple of 188 bytes | 83 of 100 |
| every boundary that the scanner reports, in 10 clips | none |

The 10 clips cover H.264, HEVC and MPEG-2, a constant mux rate, two video and two audio streams, and four MP4 layouts.
`-Dtest=EncodedClipTest -Dcuts=1000` repeats that run. All came from ffmpeg's muxers. Hardware encoders were not
available, and only synthetic packets test the rules for them.

- **MP4:** the end of an `mdat`, once `mvex` or `moof` has shown that the file is fragmented.
- **MPEG-TS:** an offset at which no stream is inside a PES packet. Key frames are not needed: frames arrive in decoding
  order, so every prefix has its references. That loses one frame at a cut instead of a group of pictures.
- Video PES packets declare no length, so their end is known only when the next one starts. With two video streams one
  is then always open. The first version took stuffing as the end; the next section says why that was dropped.
- Each rule has a limit (128 PES packets, 32 MiB, 256 MiB). A recording that is never flushed is worse than one with a
  damaged last frame.

A wrong guess: five sync bytes with valid headers identify a transport stream. The text `GPS1`, repeated, passes,
because 4 divides 188. A packet now also needs a byte that text does not have.

The scanner takes 5.5 to 5.7 GB/s of MPEG-TS from the CPU cache on one core, so it was not optimized. 90 s of Jazzer on
each parser (1.15 M and 0.85 M inputs) found nothing.

## Every stream that the specifications allow

The first parsers were written against ffmpeg's output. 100 KB of garbage ended the search for MPEG-TS for good, and a
review against the specifications found more streams that were cut inside a frame:

| Stream | Old result | Rule now |
|---|---|---|
| garbage of any length; 192- and 204-byte packets | any byte | the search never ends, tries three layouts, and parses from the first of the five packets |
| stuffing inside a frame, after frames without | one false boundary | stuffing is ignored |
| a frame in several PES packets, video or audio | a boundary inside the frame | a PES packet starts a frame only if its payload has the best start that the stream has shown: delimiter, first slice, or sync word |
| a PES header in two packets; duplicate packets; more than 64 streams | lengths miscounted, or streams not tracked | handled |
| MP4 that starts with `sidx`, `emsg`, `prft`, `free` or another box | any byte | 16 first boxes are recognized |
| several `mdat` boxes per `moof`, `mdat` before `moof`, size 0, above 256 MiB | a boundary before the samples | the sample sizes in `trun` give the end |
| Matroska | any byte | cluster ends, and block ends in clusters of unknown size |

Stuffing had been the only way to find a boundary between two video streams. Its replacement is exact: each packet end is
a candidate, and the next packet of each open stream confirms or refutes it. The price is a lookahead of up to 1 MiB
instead of 188 bytes, and that a cut loses the last complete frame, which no later packet has confirmed. A guess that is
usually right was rejected, because a wrong one is a torn frame. Only a [stream that pauses](bugs/paused-video-blocks-boundaries.md)
needs one.

A search without a limit also meets more false matches. Binary records of 64 bytes with `47 01 00 10` in one field have five
valid headers at a distance of 192. So one of the five packets must start a PES packet or the PAT, be a null packet, or
advance a continuity counter.

A cut inside a Matroska cluster of declared size is at a frame's end too, but the file is then shorter than it declares.
ffmpeg writes whole clusters to a pipe, so waiting for the cluster's end costs nothing there. ffmpeg rejected a WebM file that
ended after its first audio block, so the first boundary waits for a video block.

`EncodedClipTest` cuts 25 clips and splits them at every key frame; the files of a split decode to exactly the original frames.
Two things had to change in the bytes. ffmpeg's usual `frag_keyframe+empty_moov` writes absolute offsets, which are rewritten
in place as relative ones. Without `empty_moov`, the `moov` box lists the first fragment's samples, so its copy gets empty tables.

## Where the partial unit waits

The writer can flush only at its end. The options were compared on paper:

| Option | Problem |
|---|---|
| buffer the partial unit | a 10 s fragment at 100 Mbit/s is 125 MB per upload, and the sender chooses the size |
| write through, and flush at every boundary | 25 to 100 flushes per second and feed for MPEG-TS |
| write through, and flush at the first boundary after the timer | a broken upload loses the complete units since the last flush |
| a flush point below the writer's end | changes the packet format and recovery |
| **buffer 128 KiB; beyond that, flush the boundary and write through** | one more flush per larger frame or fragment |

If such an upload breaks, the writer is aborted, and lease recovery cuts the written part.

## The end of `record`'s input

A signal is known to be a cut, and so is an HTTP body without its end. Both close at the boundary. A pipe does not tell a
finished producer from a killed one.

| Option | Problem |
|---|---|
| keep every byte (the first design) | ffmpeg killed while blocked on a full pipe left decoder errors in both formats (2 of 2 runs; 0 of 6 when `record` was reading) |
| always close at the boundary | the last video frame of a complete MPEG-TS can have no end marker, and would be lost |
| **close at the boundary, with status 1, if a pipe ends inside a packet or fragment** | misses MPEG-TS that is cut exactly between packets |

A regular file keeps every byte, so `record < file` is still a copy.
