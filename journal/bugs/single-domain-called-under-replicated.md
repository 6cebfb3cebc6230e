# Chunks with three replicas were said to have fewer

**Found by** an independent, model-run test of the operator's tools, with files that were written during the maintenance of one of two racks.

**Cause.** The count of `chunks_under_replicated` includes the chunks that repair copies to a second failure domain. That is intended, because one rack's loss would destroy them, but no text said so.

**Fix.** The alert, the metric's description and the manual name both cases. Only text changed, so there is no test.
