# An overloaded client refused its own renewals

**Found by** an independent, model-run reading of the client. It was not shown on processes.

**Symptom.** With 262,144 metadata calls pending, a session's renewal failed without being sent, so quiet writers could lose their leases.

**Cause.** The limit on pending calls applied to renewals too.

**Fix.** Renewals are exempt. Each session has at most one pending.

**Cost.** None.

**Test.** `LeaderChannelTest`.
