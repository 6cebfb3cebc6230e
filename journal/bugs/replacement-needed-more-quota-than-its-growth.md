# A replacement needed more quota than its growth

**Found by** an independent, model-run test of S3. A multipart upload could not replace 60 MiB by 60 MiB under 100 MiB, and above the limit nothing could be made smaller.

**Cause.** A part had no replaced file, and the check ignored the sign of the change.

**Fix.** From log version 9 on, the parts together replace their object, and a replacement that is not larger is never refused.

**Cost.** None.

**Tests.** `UploadQuotaTest`.
