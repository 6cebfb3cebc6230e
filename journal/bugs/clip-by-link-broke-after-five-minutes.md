# A clip through a link broke off after five minutes

**Found by** an independent, model-run test of footage by time.

**Symptom.** A slowly read clip of a directory was reset, although a started download may continue for a day.

**Cause.** The leader extended the five minutes only for the file at the link's path, and a clip opens each file when it gets there.

**Fix.** The access that a gateway redeems for a directory lasts a day. It serves one request and never leaves the gateway. A holder who redeems the link directly still gets five minutes, and a revocation ends both.

**Cost.** None.

**Test.** `ProtectionTest.onlyGatewayKeepsOpeningFilesOfDirectoryLinkDuringLongDownload`.
