# `accept-data-loss` emptied an intact file, and counted lost chunks as available

Found by independent, model-run tests of the deletion rules and of the operator's tools. A dry run showed no loss. The command then met a leader that
had just started, and closed the file at length 0. In another run it reported 4.5 MB as available, of which 2.5 MB could be read.

**Cause.** The command set a flag on any recovery, and the next step decided with whatever answers it had. The decision started from the sealed length,
and never asked whether the sealed chunks had a replica.

**Fix.** The leader decides when the command arrives, and only for a stuck recovery. `AcceptedLoss` refuses while a connected member has not answered,
and while a silent one may hold more and has answered before or has not been heard by this leader. The request carries the length that the command
prints. `SealedPrefix` ends the file before the first sealed chunk that no responsive server holds, and waits for silent holders.

**Cost.** In those cases the operator must run `declare-dead` first. The request and the preview each have one more field, which older peers ignore.

**Test.** `AcceptedLossTest`.
