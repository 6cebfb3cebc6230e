# pyarrow could not finish a large S3 object

**Found by** an independent, model-run test of S3 writes. Each attempt of a completion or copy of 45 s failed with "Less than 1 bytes/sec transferred the last 3 seconds".

**Cause.** The gateway sent one space every 5 s, below the default minimum rate of the AWS SDK for C++.

**Fix.** It sends 16 spaces every second, from the transfer's first second on.

**Cost.** A failure between 1 and 5 s now follows a status 200.

**Test.** `S3CopyTest.slowCopySendsSeveralBytesPerSecond`.
