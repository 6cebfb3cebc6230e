# The heap estimate omitted appends and capture runs

**Found by** an independent, model-run review of the heap estimate, and measured in a unit test. No server was driven to an exit.

**Symptom.** Files with 16 capture runs took 1.9 times their estimate, and files with 40 appends 1.4 times. The leader admits names until the estimate is 70% of its
usable heap, so a token that only records could exceed the heap.

**Cause.** A file counted its name and 12 bytes per chunk. Its encoded capture runs, and the 16 bytes that hold the version of each further lease, were not counted.

**Fix.** `InodeTable` counts both.

**Cost.** A namespace of such files is full earlier. A file with one lease and one run counts as before.

**Test.** `HeapEstimateTest`, with `FILES_WITH_CAPTURE_RUNS` and `APPENDED_FILES`.
