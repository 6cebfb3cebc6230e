# A recovered length that was no flush point (not reproduced)

Seen once in `WriterFailureTest`; [the investigation](../unflushed-tail-investigation.md) concluded that `record` had closed the file.

**Tried.** The test's steps with the release's commands, 53 times at a load average of about 100, and the test itself once. The length was always the last flush point.

**Read.** With `--flush-bytes`, `Recorder` closes the file only after its read loop ends. That takes the end of input, a read error, a termination signal, or a failed flush. A failed flush has
failed the stream, whose close then adds no flush point. The other three make the input's end a flush point by design, and come from outside the process. No timer or other thread flushes in
that mode. So the reading found no path to a torn tail, and the trigger of that close stays unknown.
