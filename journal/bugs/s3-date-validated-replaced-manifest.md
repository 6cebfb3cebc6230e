# A date from S3 validated a replaced manifest

**Found by** an independent, model-run test of the gateway.

**Symptom.** A client read a manifest through S3, and the next version came in the same second. With the first version's date,
`If-Unmodified-Since` got a range of the second one, and after 60 s `If-Modified-Since` got 304. `?follow` and `?indexed` accepted
such a date as soon as its second had ended.

**Cause.** A manifest's date became valid after 60 s, which is safe only if [no response has sent it earlier](preconditions-answered-wrongly.md).
S3 must always send it, and `?follow` and `?indexed` skipped the rule.

**Fix.** `Validators.forFile` holds the rule for all reads and edits, and dates a manifest at the end of its second. S3 still sends the
start of that second, as its listings do, and that date validates no version.

**Cost.** With S3's date, an unchanged manifest gets 200 for `If-Modified-Since` and 412 for `If-Unmodified-Since`. Under `/files`, a
manifest's `Last-Modified` is one second later than before, so a date from before the upgrade gets the same answers.

**Test.** `ManifestDateTest`.

**Later.** S3's date of any other file still validated a file that was created again in the same second. [One rule for all files](two-contents-shared-a-date.md) has replaced this fix.
