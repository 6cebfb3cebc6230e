# A manifest over refused segments

**Problem.** A second HLS job in one directory got 409 for `index0.ts` to `index2.ts`, which ffmpeg does not read. Its playlist
replaced the first, so players got three segments of the old job and two of the new one. ffmpeg exited with 0.

| Option | Result |
|---|---|
| Refuse a playlist that does not continue the stored one | A guess. A second job with equal durations catches up with the first, and then looks like its continuation. A `record` token cannot read the stored playlist either |
| Accept only segments that are newer than the stored playlist, or named by it | The second job's playlist satisfies that once it is the longer one |
| Remember refusals in the gateway | About 60 lines, but a restart or a second gateway forgets them |
| A marker file beside the segment | Durable, but every repeated `curl -T` would leave one in listings |
| Refuse every manifest in a directory with a refusal | One repeated photo would freeze an unrelated stream |
| **Record the refusal in the replicated state** | Chosen |

A refused creation is a log entry already, so the record costs no further edit. It holds the path and the id of the file that kept it,
and is obsolete as soon as the path has another file: no operation has to clear it. The table is bounded at 8 MiB.

The gateway waits until the leader has answered the creations of the segments that precede a manifest, and asks for the refusals below its
directory: one read per manifest. Only if there is one does it keep and parse the manifest. A DASH template matches with any text for its variables.

**Costs.** ffmpeg repeats a segment whose connection broke. If part of it was stored, the repetition is refused, and an event playlist then
stays at its previous version until that segment is deleted; a sliding window passes it. A segment that failed for another reason is not
recorded: its player gets 404, which is no wrong answer.

**Replacing a segment** takes WebDAV's `Overwrite: T`. A query parameter would not reach the segments, or would end up in the playlist.

## The first rule was wrong in both directions

An independent test with real HLS jobs found two cases. A segment that was refused for a missing permission or a hold was not recorded, so its
playlist was accepted. And a refusal named no job, so a second job's refused segment blocked the playlist of the live job that had stored it.

Now every failed creation at an existing file is recorded, with a job id. A denied request never reaches the log, so the gateway repeats a
denied overwrite as a plain creation. That also stores the segments with new names, which a `record` token lost before.

| What identifies a job | Result |
|---|---|
| The client's address | Two proxies would split one job in two, and its manifest would be accepted over its refused segments |
| A named segment without a refusal, which existed at the refusal and whose creation order agrees with the playlist | Handles a retry, and equal credentials. But it infers from an absent record: one segment that an outage kept from the leader would admit a mixed playlist. It also fails for DASH templates |
| **A hash of the token and the Basic user name** | Chosen. The recipe has a random user name |

Two jobs with equal credentials, and a retry, still stop the playlist. That is a refusal, never a mixed playlist, and it is a known issue.
