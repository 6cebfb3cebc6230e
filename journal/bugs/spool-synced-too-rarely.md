# During an outage, the spool was synced only every 3 to 4 s

**Found by** an independent, model-run comparison of the manual with that of 0.2.0, which promises a sync every second. No release had this bug.

**Cause.** A new rule synced input that was 3 s old, so that a slowly shrinking backlog is synced too. It replaced the rule for a late
cluster, and each sync restarted its 3 s.

**Fix.** The spool is synced every second while either condition holds.

**Cost.** Three times as many syncs during an outage, as in 0.2.0.

**Tests.** `StreamSplitterTest.syncsOnlyInputThatStaysUnacknowledged` and `syncsNewInputWhileClusterIsLate`.
