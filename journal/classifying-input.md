# Classifying every input byte

## The problem

The scanner of 0.3.0 answered one question, "where may this file end?", and treated all that it did not understand as data in which any
byte is a boundary. The recorder had to guess the rest: whether bytes were an encoder's status line, an archive of clips, or a container that
it cannot cut. Ten known issues came from those guesses and from predicted overlaps. A series of FLV lost 420 of 500 frames with status 0, and
MJPEG in MPEG-TS was stored where no player finds it.

## The design

`MediaScanner` reports contiguous spans: header, unit, raw, foreign, partial or undecodable. One method advances the offset, so "each byte
exactly once" holds by construction, and a parser's mistake costs a classification, never a byte.

| Question | Options | Choice |
|---|---|---|
| text inside a container | recognize it (ids of ASCII bytes, box sizes above 128 MiB); refuse the input; treat it as any invalid bytes | the last. The parsers validate structure only: known Matroska ids, or any id within a sized parent; MP4 boxes below 16 MiB except `mdat` |
| a header with foreign bytes in it | wait for the next header, which a live encoder never sends; collect its parts | collect. `moov`, `Info` and `Tracks` are signatures, and the first key frame gets a copy of the header. This also covers text in a Matroska header, which no rule for text had |
| a restart inside a unit | let the parser run ahead and take its boundary back; withhold bytes that may begin a signature | withhold. The parser then sees the same bytes for any size of reads |
| a unit that ends with a zero byte, which may begin `ftyp` | flush it one unit late; release it | `flushPendingBytes` releases up to 7 bytes and keeps searching them. A stream that does start there loses only its own header, and gets a copy |
| what is text | no zero byte; the rule of `file(1)` | the latter, by lines, and only from the start of the input. Lines keep `FLV`, `RIFF` and `OggS` with their stream instead of in a text file of four bytes |
| which media cannot be cut | a list of signatures | everything that is neither text nor a supported container. The list only names the format in the message |

A header is reported together with its first complete unit, and an entry point only when a unit follows it. So no file is a header alone,
and a standby can fence on an entry point.

`BoundaryScanner`, for uploads that are stored unchanged, uses the same parsers without the search inside units. The gateway's index of MP4
uses the same `Mp4Movie`, `TrackFragment` and `TrackRun`; its own readers had 425 lines.

## Overlaps

The earlier `OverlapFinder` never delayed a boundary, so it predicted from earlier key frames whether the next one has leading frames. It was
wrong for the first one of each stream. The options, compared on paper:

| Option | Repeated frames per roll-over | Needs |
|---|---|---|
| observe presentation times, and delay boundaries until two later frames have arrived | a few | times in three containers, a rule for field pairs, a second kind of MP4 split, and flushes that wait for frames |
| two groups of pictures at every key frame that is not closed | 20 s with x265's defaults | nothing |
| one group for an open group, two for intra refresh | 10 s with x265's defaults, 0.3% of an hourly file | the type of the key frame, from its first 8 KiB |

The third was built. Leading frames always precede the next key frame, so one group is enough for them. A second video stream is the same
problem, and had not been handled: the previous file now continues until each video track has reached such a point.

## Wrong guesses

- **Two refresh periods are always enough.** With x264's `keyint=15:intra-refresh=1:bframes=3` the recovery count is 17 reference frames, about
  30 frames, and 12 of 200 frames played in no file. The overlap now also lasts four times that count. More than three B-frames in a row
  together with intra refresh are not covered.
- **A sync byte makes a packet.** GStreamer's last status line starts with "G", which is 0x47. The rest of the header is now checked too.
- **Comparing codecs detects a change of the tables.** AAC and MP2 share one value there, so the stream type is compared.
- **ffmpeg's `-flags +global_header` yields MPEG-TS without parameter sets.** The muxer of 5.1 adds them again. The test removes them with
  `filter_units`, so it shows that `dump_extra` gives a playable stream, not that this ffmpeg needs it.
- ffmpeg 5.1 cannot write libaom's or rav1e's output straight to Matroska on a pipe. A copy of AV1, SVT-AV1 and GStreamer's encoder work.
- x265's intra refresh marks no key frame after the first. Such a stream is recorded, and never rolls over.

## Checks and cost

`EntryPointTest` splits 51 kinds of streams at every entry point and compares frame checksums with ffmpeg 5.1, and 10 with GStreamer 1.22.
The output of GStreamer's three muxers was split once, with and without `-q`. All encoders were software. Jazzer ran 120 s on each container
(75,000, 139,000 and 253,000 inputs) and found nothing.

MB/s on two cores of a machine with a load average of 75, as the range over three runs of the best of eight passes over 30 MB in memory:

| Input | Boundaries only, 0.3.0 | now | With entry points, 0.3.0 | now |
|---|---|---|---|---|
| MPEG-TS | 490–1,050 | 720–910 | 160–210 | 280–320 |
| MP4 | 7,200–9,300 | 2,300–2,900 | 240–310 | 530–630 |
| Matroska | 8,100–12,000 | 3,500–4,100 | 230–280 | 490–590 |
| random bytes | 650–970 | 280–390 | 170–220 | 290–350 |
| text | 240–340 | 130–170 | 110–160 | 80–100 |

Boundaries alone became slower, because all bytes pass through one window and the search tries more signatures. Without the two look-up
tables before the rules, random bytes ran at 85 to 100 MB/s.
