# Replica sets

## Problem

312 million chunks lay on 209 million different triples of 2,500 servers. Three servers that are destroyed together lost a recording with a probability of 8%, and 25 always did.

## The family

| option | why not |
|---|---|
| a logged table | a megabyte in the log and the image, a new format, and rules for growth and successors in the state machine |
| windows of three on fixed rings | four partners share a ring's repair, so 24 TB take 3.4 h at equal loss. Limits for racks and weights do not fit in |
| the triples that hold data | a new leader has none until its view is complete, and existing data makes it unbounded |
| **weighted rendezvous hashing per set** | chosen. Nothing is stored, a dead server has one successor per set, and a new one takes its share from existing sets |

Only the last was built. It costs a hash per set and server, about a second on a worker for 2,500 servers. The number of sets per server varies like a Poisson count,
so a server with few has heavier ones and a slower repair. The size of a set and the limits per rack and zone are parameters, and the tests cover stripes of 14 and 15.

## Width

`bench placement --chunks 30000000`, 2,500 servers, worst month. The first row has flat racks, as before; it has 8% and 100% at 312 million chunks.

| sets per server | triples | loss of 3 | loss of 25 | repair, mean; worst | busiest server's load, steady; with new servers |
|---|---|---|---|---|---|
| none | 21.7 M | 0.84% | 100% | 0.20; 0.28 h | 1.06; 5.7 times the mean |
| 50 | 61,000 | 0.0018% | 4.0% | 3.6; 5.0 h | 1.50; 3.1 |
| 80 | 94,000 | 0.0028% | 6.3% | 2.3; 3.1 h | 1.41; 2.9 |
| **100** | 115,000 | 0.0035% | 7.7% | 1.9; 2.6 h | 1.39; 3.1 |
| 200 | 215,000 | 0.0069% | 14.6% | 1.1; 1.5 h | 1.46; 3.6 |

No width meets both 8% and 2.5 h for the worst of 50 disks; 100 comes closest. The repair is bound by the two sources of the dead server's heaviest set, at the modelled
30 MB/s for reads and writes together. Just after a zone's outage of 30 minutes the loss of 25 is 7.95%, and that grows with the chunks written meanwhile, until they have moved back.
With 60 million chunks the worst month has 7.8%, the outage 8.2%, and the repair takes 1.8; 2.6 h. A run with all 312 million chunks was stopped in its first fill, after half an hour.

`bin/simulate-feeds --servers 54 --seeds 2`, the most that its network holds:

| sets per server | no fault: p99; worst | a rack is cut off: p99; worst |
|---|---|---|
| none | 73; 103 ms | 136; 207 ms |
| 20 | 79; 121 ms | 140; 208 ms |
| 40 | 76; 107 ms | 142; 196 ms |

Below 125 servers there are no sets, so small clusters keep the earlier placement.

## Choosing among the sets

A lightly loaded server is drawn first, and then one of its active sets. With 5 million chunks and 96 sets per server:

| sets compared | busiest server, steady | with new servers | connections per server |
|---|---|---|---|
| 1 of 9 active | 2.0 | 2.6 | 8 |
| **2 of 9** | 1.5 | 3.5 | 8 |
| 4 of 9 | 1.4 | 4.8 | 8 |
| 2 of 18 | 1.3 | 3.7 | 13 |

The first version activated the same groups of sets in every cycle, so a server's only active set was heavy every time. Each set now has its turn at a random time.
A server that had drawn no set made its pipelines random, which a small simulated cluster showed; it is now drawn last.

Repair onto the successor alone would be slower: two broken sets often have the same one, and a server that has lost one of its disks is the only partner of all that disk's chunks.
So each pair has two fixed substitutes, and their chunks move back later.
