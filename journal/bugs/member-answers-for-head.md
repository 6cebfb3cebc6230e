# Another member's answer at the head's address counted as exact

- **Found by:** A model-run check whose report was not kept. It was reproduced only in the unit test below.
- **Symptom:** If the address of an open chunk's head reached another member of that chunk, a reader took the logged length for
  the exact one, and missed completed flushes.
- **Cause:** The first member's answer counted as the head's by its position. Only the head reports a committed flush point, and
  the missing field was read as 0.
- **Fix:** An answer without a committed flush point gives only a bound.
- **Cost:** None.
- **Test:** `VisibleLengthTest#memberThatAnswersAtAddressOfHeadGivesOnlyBound`.
