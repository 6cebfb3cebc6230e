# Do downloads continue after their token is revoked?

**Found by** reading. **Not reproduced** beyond the documented limit of about 60 s. On real processes, four downloads were running at the revocation:

| Download | The client's rate | Reset after |
|---|---|---|
| `?follow` of a live file | that of the recording | 1 s |
| 600 MB under `/files` | 1 MB/s | 53 s |
| the same through S3 | 1 MB/s | 53 s |
| 40 MiB under `/files` | 0.16 MB/s | 100 s |

The last client received about 8 MB after the other grants had expired. That is the size of the gateway's read-ahead and of the socket buffers, which were filled while the grant
was valid. Nothing was changed. `AccessControlTest.openReaderRenewsItsGrantUnlessTokenIsRevokedOrFileHasLeftItsPrefix` covers the expiry.
