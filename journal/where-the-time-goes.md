# Where the time goes

## Questions for separate machines

One machine holds twelve servers at the real bit rates, and 120 at a fraction of them. It cannot answer these:

1. At the full size of 2,500 servers, 9,000 feeds and 9 GB/s, how far is the flush wait from the network's floor, and what do the slowest flushes wait for?
2. Does the worst wait stay flat as servers are added?

Six storage machines come first, to find how many servers one machine holds at the real bit rates. That sizes the full run.
