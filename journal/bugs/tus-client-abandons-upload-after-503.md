# A stock tus client abandoned its upload after one 503

**Found by** an independent, model-run test with tus-js-client, in a metadata outage that outlasted `operation.timeout`.

**Cause.** That client retries a `HEAD` only after status 423. After any other error it discards the URL and creates the upload again,
which gets 409 because the file exists.

**Fix.** A tus `HEAD` gets 423 in place of every 5xx status, also at `max.requests` and during a long recovery. Metrics count those
responses as 4xx.

**Test.** `ResumableUploadTest.headGetsRetryableStatusAtTheRequestLimit` failed before.
