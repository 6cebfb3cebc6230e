# A test of `If-Unmodified-Since` failed if the leader's answer was late

**Found by** a model-run review of the tests for races. With one pause of 1 s in the gateway,
`ManifestDateTest.dateAfterLastChangePermitsRange` got 412 instead of 206 in 8 of 8 cases. Without it, 2,000 runs passed.

**Cause.** The test's date is the start of the second after the change, which can be 1 ms later. A gateway cannot tell
a late answer from a leader whose clock is behind, and requires the date to be later than the change by that lag. The
refusal is the safe answer.

**Fix.** The lag cannot reach the date before the gateway's clock does. So the test requires 206 of every response that
arrives before the date. After a later refusal it repeats the whole sequence, and it passes only with a 206. The date
is the same as before. The product did not change, so there is no cost.

**Test.** It passes with the pause.
