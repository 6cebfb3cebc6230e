# Writes collapsed on a slow uplink

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `put -r` of 8 files on 10 Mbit/s failed after 60 s, with nothing stored. A recorder of 1 Mbit/s on 1.5 Mbit/s never
  caught up after an outage of 15 s.
- **Cause:** A stream sent its whole window of 8 MiB at once, and each hedge sent it again over the same link. Sent bytes cannot be
  recalled, so probes, creations and other streams waited behind them. The hedge delay adapts only after a commit, which never came.
  A chunk server also took a message that needed over 4 s to arrive for silence, and closed the connection.
- **Fix:** `TransitLimit` limits the bytes that have not reached a chunk's head to about one second of the link. Probes confirm their
  arrival. Acknowledgements alone would not do, because slow disks would then shrink the limit when large batches matter most. Half of
  the limit counts as progress, so the hedge delay adapts. A server counts a part of a message as input.
- **Result:** The same `put -r` takes 115 s and sends 136 MB for 128 MB. The recorder has caught up 40 s after the outage.
- **Cost:** The first large write of each client loop waits for two or more round trips to the head, each with one more sync. So does
  the next one after a hedge whose pipeline was silent too. The effect on throughput was not measured. In
  `bin/simulate-feeds --virtual-machines --fastest-feed --seeds 8`, the worst flush wait went from 141 to 154 simulated ms without a
  fault, and from 198 to 267 beside a paused server. With `--burst` it went from 496 to 481, and from 522 to 486.
- **A sudden drop:** The limit falls only after a window is already queued. At 1 Mbit/s that window takes over 60 s, and two hedges each queued another one
  before the first answer, so the simulated upload timed out. A hedge of a stream that has never flushed now starts at the lowest limit, which only its own deliveries raise.
  That costs such a hedge two round trips to its head, and a recording's hedge nothing. The simulated link also delivered a message only whole, which a server took for
  silence. It now counts a part of a message as input, as the real transport does. With that change alone, the test still fails. On real processes, with `tc`,
  the 12 MB after a drop to 1 Mbit/s took 179 s and 22 MB of traffic before, and 107 s and 13 MB after, in one run each.
- **Open:** An independent, model-run test of that fix saw a `put` time out after a drop from 100 Mbit/s to 200 kbit/s, and the simulator repeats it. The cause is not established, and no fix was tried.
- **Test:** `SlowUplinkWriterTest`. `uploadSurvivesSuddenDropTo200KilobitsPerSecond` is an expected failure.
