# A feed let a token reach files outside its prefixes

- **Found by:** A model's reading of the access checks.
- **Symptom:** A takeover fenced an open file that had been moved out of the token's prefixes, and the cluster deleted it if
  it was empty. A token could also create its file in any feed whose recorder id it knew.
- **Cause:** A claim was checked against the feed's name only, and a creation against the file's path only.
- **Fix:** A creation needs the permission for the feed's name too. A claim leaves alone each file that its token does not
  cover.
- **Cost:** A changed rule in log version 5. A recorder whose open file was moved out of its prefixes waits for that lease to
  expire after a restart.
- **Test:** `FeedEditorTest#takeoverFencesNoFileOutsidePrefixesOfItsToken` and `FeedAccessTest`.
