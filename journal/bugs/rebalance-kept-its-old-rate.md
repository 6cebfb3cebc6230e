# A higher rebalance rate had no effect until the old one's delay had passed

**Found by** an independent, model-run test of the operator's tools. After `--rate 4KiB` and then `--rate 64MiB`, 1 of 30 replicas had moved in 60 s.

**Cause.** A move delays its two servers by its size divided by the rate. Only a stop cleared those delays.

**Fix.** Every change of the rate clears them. A change can therefore start one move per server early.

**Test.** `RebalanceTest.higherRateAppliesAtOnce`.
