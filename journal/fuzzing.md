# Fuzzing

## Problem

Each parser had a seeded bit-flip test, and a checksum stopped almost every one of those flips. Nothing tested the
code behind the checksums, or the handlers behind a well-formed protobuf message, where an exception halts the server.

## Options

| option | result |
|---|---|
| raw bytes into each parser | rejected: a CRC32C is not found by coverage feedback |
| hook CRC32C to a constant under the fuzzer | rejected: the corpus could not be replayed without the agent |
| a scripted peer per protocol | rejected: eight scripts to keep valid, each reaching few states |
| the input is a list of mutations to valid data, with checksums recomputed | chosen. For messages, the valid data is the traffic of a simulated cluster, mutated through protobuf descriptors, so a new field or message is covered without new code |

Jazzer 0.30.0 works on JDK 25, with two settings. Its `Unsafe` hook throws inside Netty's class initializers, so hooks
are limited to `io.leasefs`. Its network sanitizer is off for the loopback socket of `frames`. libFuzzer starts with
4-byte inputs unless the corpus has a long one, so each corpus starts with 256 random bytes.

A first limit on allocated bytes failed on every target: it counted the instrumentation of newly loaded classes. An
input above the limit is now run again and judged by the second run.

## Runs

Each run had one core of a machine with a load average of 50 to 80 on 32 cores. These are minutes, not the hours that
would support a claim of absence. `messages` is the weakest: one input is a whole cluster run.

| target | inputs in the last run | seconds | covered edges | findings in all runs |
|---|---|---|---|---|
| `messages`, one mutation per rule | 27,175 | 3 x 420 | 8,270 | 1 |
| `messages`, up to 64 mutations per rule | 15,878 | 4 x 200 | 7,947 | 0 |
| `edits` | 51,957 | 100 | 878 | 0 |
| `image` | 74,607 | 100 | 698 | 1 |
| `raft_log` | 10,912 | 80 | 186 | 2 |
| `raft_term` | 7,110 | 80 | 63 | 2 |
| `file_store` | 61,100 | 80 | 586 | 0 |
| `log_store` | 25,452 | 100 | 1,296 | 3 |
| `state_file` | 3,545 | 80 | 1,571 | 0 |
| `frames` | 75,444 | 100 | 346 | 0 |
| `packets` | 8,105,437 | 80 | 78 | 0 |
| `paths` | 141,736 | 80 | 49 | 0 |
| `settings` | 63,531 | 80 | 264 | 0 |

The last run of each target came after its fixes and found nothing.

## Findings by the fuzzers

| target | finding | fix |
|---|---|---|
| `messages` | an allocation response without members threw on the client's loop | the client validates the form of every metadata response, and treats a malformed one as a lost connection |
| `image` | directories that form a cycle loaded, and a later lookup hung | loading checks cycles, duplicate names, unissued ids and the root |
| `log_store` | a seal record's `index_length` was allocated unchecked: negative, or 2 GiB | it must lie within its segment |
| `log_store` | an index with extent columns of different lengths threw in a read thread; one input ran for over 60 s | both are damage of that replica, and so is an extent without a positive length. The slow input passes since; its cause was not examined |
| `raft_log` | an invalid peer, or a configuration entry without peers, threw at start instead of starting a refill | damage |
| `raft_term` | an invalid vote became null, and a negative term was accepted | damage |

## Findings by reading

The fuzzers use few connections, so they cannot see a bound that holds per connection only.

- Eight bytes of frame prefix made a chunk server allocate 6 MiB, so about 170 connections could exhaust the direct
  memory of a 1 GiB process. Growing the buffer as bytes arrive would copy every large frame, so frames are charged
  to a budget instead. Peers that fill the budget can still get large frames refused, for 30 s per connection.
- A reader that stops reading held up to 18 MiB. Reads are now charged until the transport releases the response.
  Above the budget they fail rather than wait, because a wait would need wake-ups across loops, and another replica
  is the better choice anyway.
- 4,096 pipelined listings were answered in one read barrier, at up to 300 KB each.
- Protobuf kept unknown fields, so a queued read request or a retained `CreateReplica` could hold 4 MiB. The transport
  now discards them, and the two retained requests have size limits.
- The limit of 131,072 streams was per connection.

Not bounded: the number of connections and sessions, and the control plane's receive buffers across connections.
