# Packets that prove their framing

## The problem

Release 0.3.0 listed six ways to lose data or return wrong bytes at the end of an open chunk, and one needless wait. Each had appeared while an earlier one was
being fixed. `bugs/` has the series: [zeroed-last-packet](bugs/zeroed-last-packet.md), [nested-packet-read-as-stored](bugs/nested-packet-read-as-stored.md),
[reordered-write-dropped-two-flushes](bugs/reordered-write-dropped-two-flushes.md), [zeroed-header-drops-full-flushes](bugs/zeroed-header-drops-full-flushes.md).
Two facts were guessed, because nothing had recorded them:

| Guess | Code | Counterexample |
|---|---|---|
| where a damaged packet ends | five heuristics in `PacketFraming`, among them a search for a one-byte error in the CRC | a payload that contains a packet; two damaged bytes in an empty packet |
| whether invalid bytes were ever acknowledged | `TornPackets` looked for zeroed sectors, and `may_be_reordered_write` counted flush points in holes | a synced sector that the device zeroes has the same bytes as an unwritten one |

## The header

| Field | Why | Rejected |
|---|---|---|
| header checksum, now [a tag](#the-tag) | confirms a length without the payload, and makes the next two fields evidence although the payload is invalid | |
| lease epoch | a byte never changes within an epoch, so a packet with the replica's file id and epoch is right wherever a search finds it | a salt per replica: hedges and copies store one packet unchanged in several chunks, and `sendfile` needs the stored bytes |
| last acknowledged flush point | a later packet proves that a hole was acknowledged. It is also a known flush point, so a recovery can end there if the packet with the flag is lost | a sequence number, which shows a hole but not that anyone relied on it |
| capture time, with two flags | see below | an optional field of 8 bytes: a second header length would enter the send window, the batch's capacity and the scan, to save 0.012% of a full packet |

The header grew from 24 to 48 bytes: 0.04% of a full packet, and 0.06% of a flush of the slowest feed.

**The replica stores its packet epoch** beside its version: in the file name, or in the header and seal records of the shared log. The first packet's header would have cost no format
change, but it is needed exactly when headers are damaged. The version will not do: a fence adds one, and a salvage or a fragment has an unrelated one. It costs 8 bytes of heap per sealed replica.
A copy learns the epoch from its first packet, so its replica is now created after the first read. A recovery's copy can begin with an empty flush packet that the server builds itself, so the
fence result and the copy command carry the epoch too.

**A chunk ends at 65,536 packets**, so a scan finds at most 32,768 holes, and a fence result lists them all. The writer stops one early, so that an empty flush packet always fits.

## What the time index needs

- A time belongs to the first byte of a packet, and `startPacket` splits the open packet. One flush of a backlog therefore carries every key frame's own time, as durably as its bytes.
  Finishing the whole batch instead would have been simpler, but takes a buffer of 64 KiB per time.
- Any packet may have a time, not only a key frame. A pause inside a file is a gap of the timeline, and its start is the time of the last bytes before it, which no key frame has.
- The discontinuity flag records missing input or a step of the clock. The distance between two key frames cannot show either, because the interval of key frames varies.
  Servers do not require times to rise.
- The index itself is derived. `PacketIndexBuilder` sees every header once, so a store can keep (offset, time) beside (offset, position), in its own format, and rebuild it by a scan.
- Media timestamps stay in the container.

## What erasure coding needs

- A data fragment holds unchanged packets under a new chunk index and version. The stored packet epoch allows that.
- A replica has one packet epoch and version, so a stripe must end where an append begins.
- Parity over whole packets is checked by the writer's own two checksums.
- Flag bits 4 to 7 must be zero today. One can mark a parity packet, without a change of the layout. Ignoring unknown bits was rejected: an older reader would take parity for file bytes.

## The recovery rules

A scan reports intact extents, whether the replica ends cleanly, and which invalid ranges a later log batch proves synced. Without a continuous replica the leader merges the extents, and

1. waits if the log, a heartbeat or a header states a flush point beyond them;
2. waits if every replica is invalid there, and a member is lost or all three had synced those bytes;
3. otherwise closes the file with `end_unproven`.

Two cases changed sides. A hole in several unacknowledged flushes on all three members now closes by itself. An invalid tail beside a lost member now waits, also if it is zeros, which
closed before. The `file` store has no evidence of a sync, so the same damage in the last acknowledged flush of all three replicas gives the mark there, and a wait on the `log` store if another batch followed.

**An append keeps the mark.** If bytes are missing, they are missing at the old end, and the file would otherwise look complete again after every takeover. Storing that offset would cost 8 bytes
per file for a rare question. `accept-data-loss` always sets the mark. While the log is still written in version 7 the edit cannot carry it. The recovery then closes as 0.3.0 did: a wait would block takeovers for as
long as one metadata server is down during an upgrade.

**The limits hold.** A rollback of all three replicas leaves exactly the bytes of a history without the last flush, so only another witness could tell, and the heartbeat is that witness while the leader lives.
For one surviving replica, an interrupted write and damage to an acknowledged one leave the same bytes, so the wait is right.

## The tag

The first header had a plain CRC32C, and relied on the epoch alone. That was a wrong guess: an ETag shows the file id and the epoch, so a payload's author could forge a packet that
passed once the outer header was damaged. Release 0.3.0 had survived one damaged byte there, by the heuristics that are gone.

| Option | Verdict |
|---|---|
| a random value per lease in every header | every reader sees it, and it must reach each replica header, fence result and copy command |
| the writer splits a packet inside anything that looks like a header | needs no secret, but scans every payload byte, and a forged header can still end inside the next real one, whose CRC the author controls |
| a stricter scan | a forged chain that covers the last packet has the same bytes as a real history |
| **each store replaces the header's CRC by a keyed hash** | chosen |

The packet's CRC now skips those four bytes, so stored bytes still go to readers unchanged, and a copy gets the tags of its new disk. The key is a value that the store already kept. CRC32C is
linear and would reveal the key to a reader, so the hash is SipHash. It covers the position, or an author could repeat a real header with another payload of the same CRC.

## Version 1

**First attempt: no search.** Only the next header confirmed a length, so a damaged length or offset hid all later packets of an open replica, on the guess that "the other two replicas supply
them". That lost data which 0.3.0 recovers. With one replica rolled back and one zeroed header in each of the others, the short replica's clean end closed the file at 80,000 of 200,000 bytes.
The simulator had been told to spare those headers, so it could not object.

**Now the search is back**, and `Version1Framing` judges the first run of packets behind a damaged header. Position minus offset grows by one header per stored packet, so a nested run has too many headers
for the next stored packet. A run is stored if it is longer than a payload, if the damaged header's offset leads to it, or if the next packet agrees. Without a next packet it counts as nested if the damaged header's length covers it, or if
no trace of a header follows it. A skipped run is reported by its end offset, and blocks a close below that offset, so a wrong guess that way costs a wait.
One case cannot be decided: a destroyed header of a replica's last packet, whose payload is whole packets of the same file id, has the same bytes as a destroyed empty packet before stored ones.

## The finalization

The state has a cluster version, which an operator raises. The leader adds the packet version to each lease grant, so a lease never mixes versions, and a hedge can resend its packets anywhere.

| Question | Choice | Rejected |
|---|---|---|
| old readers | refused after the finalization | servers convert packets: new checksums per read, no `sendfile`, and code that stays forever |
| a session's version | every request states it, and the leader waits for one from each session | logging it at the session's start: a new client under a log of version 7 would block the finalization until its restart |
| clients without a session | their open connections count | ignoring them: a gateway that only serves reads would break |
| an old chunk server that returns | serves its replicas, gets no new ones, and raises an alert | refusing it, which hides data |
| the directory's version | raised when the server learns of the finalization | raised at the start, as before: no chunk server could be rolled back |
| a new cluster | finalized if its first log entry has version 8. Its leader writes that version although a member is still silent | |

The directory's version is a guard, and no part of the protocol: a disk can hold packets of version 2 for a few seconds before its state file says so.

## Tests, and what they found

Random faults stay within P1, so they never need the mark. `ExcessDamageScenario` damages all three replicas, and derives the right outcome from the faults alone.

- Random faults within P1 do reach the second rule's wait: two lost members, and a power loss during the last write on the third. Seed 285 was the first. The simulated operator accepts that loss,
  and only that one, and the checkers still require every acknowledged byte.
- A read that met a lost log record zeroed its whole 4 KiB block, so one bit in the last batch table hid 60,000 flushed bytes. The same hid the packet after a lost record in the middle of a replica.
- The new headers moved the random numbers of a restore test, which then failed for an unrelated reason. A chunk server's hello that was read just before an image was loaded was dropped, and the
  server then waited without reporting.
