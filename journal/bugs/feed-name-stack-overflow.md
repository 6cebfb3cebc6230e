# A long number in a path overflowed the stack

- **Found by:** An independent, model-run test of the gateway.
- **Symptom:** An upload to a path with a date and 3,800 digits got no response, and its file stayed open for more than three
  lease timeouts. The gateway logged a `StackOverflowError`.
- **Cause:** The pattern that derives a feed's name from a path repeats a group for each digit after the date. Java's matcher
  needs stack frames for each repetition that it may have to undo. The file had already been created.
- **Fix:** The group is possessive, which the matcher runs as a loop. It matches the same paths, because nothing follows it.
- **Cost:** None.
- **Test:** `FeedMembershipTest#masksLongNumberAfterDateWithoutStackOverflow`.
