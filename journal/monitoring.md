# Metrics and the status page

## The age of a recording's last flush

The leader is off the flush path, so it does not know of flushes. Only the chosen option was built.

| option | cost or flaw |
|---|---|
| ask the heads when the page is shown | 27,000 queries per refresh for 9,000 files, and a dead head delays the page |
| use the active leases in heartbeats | free, but a received packet is no flush: a blocked pipeline would look healthy |
| **heads add committed flush points to their heartbeats** | two varints per file and heartbeat; accurate to 0.5 s |

## Cost

A head reads the clock twice per flush, records a Micrometer timer and updates one map entry. With its share of the
heartbeat's encoding that took 237 to 269 ns of CPU, in four loops of 3 million flushes with warm caches on a busy
machine. The copies and checksums of one flush alone take [30 µs](flush-cpu.md). No end-to-end comparison was run.

Everything else is read from the node's state at a scrape. A chunk server's scrape over TLS has 88 samples, and cost the
process 34 ms of CPU in the first hundred and 18 ms in the second, compilation included. That is 0.1% of a core at one
scrape in 15 s, and only the reading of the counters runs on the event loop.

Each scrape builds its own registry. Registered gauges would keep exporting a former leader's cluster figures.

Jetty and Micrometer start only with `monitoring.address`, which the temporary clusters of tests and benchmarks omit. A
local cluster uses each node's own port number on `127.0.0.2`, so that `--base-port` ranges do not double.

## One page on every metadata server

A redirect to the leader needs the other servers' monitoring addresses, asks for the password again, and leaves a wall
display on a dead server. The serving member instead reads the others' overviews over the control port, with its node
credentials. Open files come in pages of 64 KiB, and all viewers share one survey per second.

The browser gets all rows, and filters, sorts and pages them itself, so the server has no query interface. Text is only
assigned to `textContent`, and the page's policy requires trusted types.

## What the screenshots showed

- A path of 4,096 bytes passed every assertion and filled several screens. A cell now scrolls after four lines.
- An alert's remedy held a file's path unquoted inside a command that an operator would copy. It is quoted now.
- With silent servers, "0 chunks at risk" was misleading, and "≥ 0" meaningless. The page now says what is not counted.

## Feeds that stop, and outages

A killed recorder left the page 33 s later, when lease recovery closed its file, and the page said "Healthy". It knew only
open files.

| Option | Problem |
|---|---|
| the leader remembers closed files | a failover or restart forgets a dead feed, and an outage is when feeds die |
| report every expired lease | a killed batch job raises the alert, and a camera that hangs up, whose file closes normally, does not |
| pair each closed file with a later one of a similar name | `cam2` hides the death of `cam1` |
| **a writer declares its feed, and the log keeps it** | one more edit per recording, and an operator must dismiss a feed that was stopped on purpose |

The names of HTTP feeds are derived, because ffmpeg's segment muxer can add nothing to its requests but the URL. Only a date or a
number that stands alone is masked, so that camera numbers stay. An upload joins at its first flush, which keeps short
chunked uploads out.

Stalls did not need the log. Every member already received the flushes in the heartbeats, and only the leader kept them.

The page computed its own severity, from CSS classes, so it could say "Warning" with no alert, and `admin status` disagreed with it.
One class now judges the members' answers for both, and for the metrics. A lost majority can only be seen there: no single server
knows it.

Gateways have no token, so their heartbeats carry a secret derived from the node credentials. They go to every member and are not
logged, which costs a forgotten dead gateway after a restart of all members.

To follow a failover, the page must authenticate at another origin, and a script cannot read the browser's Basic password.
Echoing the token would put the root token into the page. The data has a ticket instead, which reads nothing but that data.

The first browser test over TLS found that the page had never worked there: the overview protocol required a chunk server's
certificate, so each member showed the others as unreachable.

## A feed has a name

The server guessed which numbered files were one source. Four sequences of plain use defeated the guess: both cameras restart and one
dies, a neighbor starts, a numbered camera never sends, and two clean stops in a row. Each repair of the guess had produced the next
counterexample, because `camera-1.ts` and `part-1.ts` give the same edits.

| Option | Problem |
|---|---|
| more rules in `FeedSources` | the two histories are identical |
| no grouping at all | an existing ffmpeg recipe would list one ended feed per segment, and lose its "no successor" alert |
| a new field that marks a stated name | a leader refuses new fields during a rolling upgrade, so recordings would be unmonitored then |
| **every writer has a feed of its own; a name with `*` is only a group, which may replace a feed that has no alert** | an interrupted unnamed segment keeps its alert although the next one follows |

The earlier claim that ffmpeg can add nothing to its requests was too narrow: the URL can have a query. The segment muxer then needs
`segment_format`, because it takes the format from the end of the URL.

Only the writer knows whether its input ended or it was stopped, so it reports that. Treating every end as a failure would warn about
each `put`-like use. An unnamed upload cannot say whether it is a camera; a container that arrives for over 10 s is taken for one, and
a wrong guess there only adds a warning.

Reading the rule showed a fifth sequence. A supervisor that restarts `ffmpeg | record` every few seconds for a dead camera reset the
feed's time at each start, so the 10 s of silence never elapsed. Now only data resets the time of a stopped feed.

A gateway that got SIGTERM was forgotten, so the page was "Healthy" without any. The last one to stop now raises an alert. It names only
that one, because a fleet with changing names would otherwise need one command per former gateway.

With its own server frozen the page waited 8 s for it and 5 s for the next server's survey, and showed the last condition meanwhile.
Shorter timeouts would call a busy server dead. The page instead withdraws "Healthy" after 1.5 s without an answer.
