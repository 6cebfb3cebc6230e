# The names of a series did not sort in input order

- **Found by:** A simulated recorder that crashed during short outages.
- **Symptom:** The first recording was `0000_004`, and the second one `0000`.
- **Cause:** Each crashed process had opened a file ahead. Those four files held the first names until their recovery deleted them, because
  they were empty. The next process guessed the last index by probing, and took four unused names in a row for the end. Retention or `rm` left
  the same gap, and a failed probe counted as an unused name. Two twins: a restarted recorder did not know the names of earlier `.unparsed`
  files or recordings, and `_1000` sorted before `_101`.
- **Fix:** The leader answers which index is the highest in use. An index in the spool would not reach a standby, and a recorder's token may not
  list a directory. The indexes after 999 have a longer form.
- **Cost:** None: a file takes two reads, where it took four.
- **Test:** `RestartWithBacklogTest`.
