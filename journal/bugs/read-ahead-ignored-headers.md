# Read-ahead did not count packet headers

**Found by** an independent, model-run test: files of tiny packets exhausted a gateway's direct memory.

**Cause.** The budget is charged for a range of the file before it is requested, but a block kept the responses, with 48 bytes of header per packet.

**Fix.** A block copies the payloads out of a response whose headers exceed an eighth of them. Charging the real size on arrival would be too late, because all
blocks of the window are requested by then.

**Cost.** One more copy for packets below 384 bytes.

**Test.** `ReadAheadMemoryTest.smallPacketsStayNearTheBudget`.
