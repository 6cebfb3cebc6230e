# A key without the read permission listed other tokens' uploads

**Found by** an independent, model-run test of S3 writes. It got their keys, and each part's size and MD5.

**Cause.** Both listings required only `record`, which an uploader needs for its own, and checked no owner.

**Fix.** Without `read`, a token lists only its own uploads and parts. An index by owner keeps a page's work bounded, and no marker names a foreign key.

**Cost.** About 50 bytes of heap per upload.

**Test.** `S3AccessTest.listsForeignUploadsOnlyWithReadPermission`.
