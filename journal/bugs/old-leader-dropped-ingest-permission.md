# A token was created without the ingest permission

**Found by** an independent, model-run test of upgrades. While a server of 0.3.0 led, `token create --allow ingest` printed a token that could only record.

**Cause.** That leader discards the field that it does not know, and the client did not verify the result.

**Fix.** The client lists the token, and revokes it and fails if the permission is missing.

**Cost.** One listing for each ingest token.

**Test.** `UpgradeFinalizationTest.revokesTokenWhosePermissionAnEarlierLeaderHasDropped`.
