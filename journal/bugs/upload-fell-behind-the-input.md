# A busy ingest server uploaded less than it received

**Found by** a benchmark. An independent, model-run test of the system's limits found the cause.

**Symptom.** With 500 cameras of 4 Mbit/s, 13 to 34% of the input was uploaded, while three cores were idle.

**Cause.** The uploader yielded its loop after each write of at most 128 KiB, also a completed one, while one step reads up to 1 MiB. Each turn waited for hundreds of other feeds.

**Fix.** It continues until the client's buffer is full or the flush is due. In one run on 32 shared cores, with journals of 2 GiB, the same load then kept a backlog of 1 s.

**Cost.** One step can copy up to 8 MiB.

**Test.** `BacklogTest.uploadKeepsUpWithInputOnBusyLoop`.
