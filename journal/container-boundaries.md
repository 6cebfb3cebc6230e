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
`-Dtest=BoundaryScannerTest -Dcuts=1000` repeats that run. All came from ffmpeg's muxers. Hardware encoders were not
available, and only synthetic packets test the rules for them.

- **MP4:** the end of an `mdat`, once `mvex` or `moof` has shown that the file is fragmented.
- **MPEG-TS:** an offset at which no stream is inside a PES packet. Key frames are not needed: frames arrive in decoding
  order, so every prefix has its references. That loses one frame at a cut instead of a group of pictures.
- Video PES packets declare no length, so their end is known only when the next one starts. With two video streams one
  is then always open. Stuffing marks the end earlier, but the standard allows it anywhere, so it counts only for a
  stream that has used it at an end and never elsewhere.
- Each rule has a limit (128 PES packets, 32 MiB, 256 MiB). A recording that is never flushed is worse than one with a
  damaged last frame.

A wrong guess: five sync bytes with valid headers identify a transport stream. The text `GPS1`, repeated, passes,
because 4 divides 188. A packet now also needs a byte that text does not have.

The scanner takes 5.5 to 5.7 GB/s of MPEG-TS from the CPU cache on one core, so it was not optimized. 90 s of Jazzer on
each parser (1.15 M and 0.85 M inputs) found nothing.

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
