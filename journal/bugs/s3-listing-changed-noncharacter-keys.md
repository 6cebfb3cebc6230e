# An S3 listing changed keys with U+FFFE or U+FFFF

**Found by** an independent, model-run test of the connectors, as a lead: rclone listed forever if a page ended at such a key. Without a page end it got wrong names.

**Cause.** XML 1.0 lacks both characters, and the escaper wrote U+FFFD in their place, also in `NextMarker`, which then preceded its own key.

**Fix.** They are written as character references. rclone's parser refuses those, and rclone lists again with `encoding-type=url`.

The first fix wrote the references in every response. An independent, model-run test showed that one such directory in the root then broke ListBuckets, which has no URL
encoding, and that errors lost their code. Now only the keys of ListObjects have them, and ListBuckets omits such a name.

**Cost.** A client with a strict parser and without URL encoding gets an error for that page, in place of a wrong name.

**Test.** `S3Test.rcloneListsKeysThatXmlCannotRepresent` and `nameThatXmlCannotRepresentBreaksNoOtherResponse`.
