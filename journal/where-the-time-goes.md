# Where the time goes

## Questions for separate machines

One machine holds twelve servers at the real bit rates, and 120 at a fraction of them. It cannot answer these:

1. At the full size of 2,500 servers, 9,000 feeds and 9 GB/s, how far is the flush wait from the network's floor, and what do the slowest flushes wait for?
2. Does the worst wait stay flat as servers are added?

Six storage machines come first, to find how many servers one machine holds at the real bit rates. That sizes the full run.

At the real bit rates, a generator's tunnel carried 221 of the offered 393 MB/s. At a quarter of them, 18 servers on eight cores kept up. So the full run has
2,508 servers on 209 machines of four cores, 30 generators and three metadata servers, at a quarter of the bit rates and the chunk size.
