# `forget-gateway` called a gateway unknown when no server had answered

**Found by** `OutagePageTest`, once, on a machine with eight times as many runnable threads as cores.

**Cause.** The command asked each metadata server once, for 5 s, and took no answer for an empty list.

**Fix.** It asks again for 30 s until a server answers, and otherwise names each server's failure.

**Cost.** None.

**Test.** `OutagePageTest.namesEachFailureWithSeverityAndRemedy`, which now runs the command while the remaining servers are paused for 7 s.
