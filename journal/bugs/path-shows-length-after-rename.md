# A path showed a length that its file reached only after a rename

- **Found by:** A model-run check whose report was not kept. The test below reproduces it.
- **Symptom:** A status, listing or open of a live file raced with its rename and a later flush. It returned the later length,
  which the file never had under that path.
- **Cause:** The leader resolves the path first, and the chunk servers give the length afterwards.
- **Fix:** If the length exceeds the logged one, the client asks the leader again whether the path still names that file. If it
  does not, a status or open starts again, and a listing gives the logged length as a lower bound.
- **Cost:** One more request to the leader for each open file in a status, an open or a listing with lengths.
- **Test:** `ReplacedFileTest#pathNeverShowsLengthThatItsFileReachedAfterRename`.
