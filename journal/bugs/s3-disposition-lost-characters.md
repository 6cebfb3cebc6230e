# `response-content-disposition` lost characters beyond Latin-1

**Found by** an independent, model-run test of the gateway: a Cyrillic file name became spaces.

**Cause.** Jetty writes header values as Latin-1, and replaces other characters.

**Fix.** Such a value is sent as UTF-8.

**Test.** `S3ResponseHeaderTest`.
