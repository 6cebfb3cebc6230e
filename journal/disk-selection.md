# Choosing a disk, and replacing one

## Load

A server picked its disks in strict rotation. The guess was that the least loaded disk would be better. A model of twelve disks says otherwise: feeds of 0.3 to 36 Mbit/s, chunks of 64 MiB, two reserved chunks
per feed, and three seeds of 7,000 s. The figure is the busiest disk's byte rate divided by the mean, as median and p99 over time.

| Rule | 4 feeds per disk | 28 feeds per disk |
|---|---|---|
| rotation | 2.16, 3.14 | 1.40, 1.79 |
| fewest open replicas | 2.59, 3.87 | 1.50, 1.93 |
| lowest recent byte rate | 4.60, 5.29 | 4.44, 5.11 |
| rotation, weighted by byte rate | 2.19, 3.37 | 1.42, 1.84 |
| rotation, weighted by open replicas | 2.15, 3.15 | 1.39, 1.75 |

A replica is created long before its first byte, so a rate shows a choice too late, and all choices meanwhile go to one disk. Counting replicas favors the disks whose chunks end soonest, which are those with the fast feeds.
Neither weight gains enough to keep. What rotation cannot see is a disk that does less than the others, so the load signal is the journal's fill: from 5/8 on, a disk skips turns. That part is not modelled.

## Fill

The weight is the available space relative to the median disk's, between 1/4 and 5/4. A weight in proportion to the free space would give a new disk among eleven at 95% nearly two thirds of the server's feeds.
The mean as a reference would lower the eleven, and so also double the new disk's share. With the bound, a new disk catches up within one retention period.

## Replacement

The server already took back a formatted disk that appears. Only the format needed a stop, because it locks all directories. Formatting a blank directory automatically was rejected: an unmounted disk looks the same, and
its replicas would count as lost. So a command formats one named directory, with the identity from the others. It needs no request to the leader, and the server deletes the old disk's journal.
