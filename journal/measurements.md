# Measurements

The first comparison with HDFS; [roll-over.md](roll-over.md) has the later work.
[figures-of-the-first-release.md](figures-of-the-first-release.md) defines machines Q and L. `wait` is p50/p99/worst in ms,
`cpu` is server + client ms per flush, and a row of numbers is each second's worst wait in ms.

- Short runs misled: Q's disk takes 2 GB/s for 12 to 30 GB and then about 500 MB/s. 300 feeds of 1 MiB/s ran at 20 ms for
  14 s and then fell behind, on both systems. HDFS was overloaded at 2,000 feeds of 32 KiB/s (p99 5.0 s in a 15 s run).
- The load generator closed all files during the last measured second, which delayed other flushes by 0.3 to 1.1 s. It
  now closes them afterwards. The baseline's generator had the same change in the 32 KiB runs.
- Fault runs without prefill hid the 4 s and 8 s stalls. The guess is that feeds at a chunk boundary are the ones that wait.
- Time ran out for the third HDFS run at 1,500 feeds, and for repeats of the baseline and of the runs on L.

## Machine Q, d7619a0, in run order

```
LeaseFS small:9000 wait=36.7/7688.2/9986.0 cpu=0.324+0.153 chunks=3.007
LeaseFS read 16: 13077 MB/s, 1: 2284 MB/s
HDFS read 16: 15880 MB/s, 1: 1824 MB/s
LeaseFS faults wait=4.4/716.8/8106.0 cpu=3.346+0.329 chunks=14.108
13 16 30 26 20 17 11 15 15 9 9 11 13 11 13 15 8 8 10 10 9 10 9 9 9 8 11 10 10 8 9 7 8 28 8 12 7 7 7 14 20 12 10 7 11 8 8 10 7 11 27 12 12 79 12 11 10 28 11 13 11 16 30 18 10 4358 3375 2376 1376 381 16 10 14 11 60 13 10 11 10 23 22 9 8 9 13 15 9 34 4194 4162 3162 2163 1171 171 10 10 10 11 9 8126 7832 6849 5865 4882 3867 2884 1884 885 9 8
HDFS faults wait=2.5/13090.8/18087.9 cpu=4.720+0.619
29 27 377 32 37 36 30 46 42 41 32 31 31 36 3621 2621 1802 807 38 51 43 28 33 30 35 32 26 31 28 34 4358 3359 2687 1688 688 33 36 35 35 34 34 32 35 32 34 35 33 34 33 32 29 39 36 2867 2032 1049 62 58 34 28 32 36 38 35 105 17170 18088 17170 16122 15139 14090 13107 12124 11141 10158 9110 8126 7111 6128 5145 4129 3129 2130 1130 127 28 27 27
LeaseFS small:4000 wait=10.0/13.3/27.5 cpu=0.458+0.142
HDFS small:1500 wait=2.9/415.0/1269.8 cpu=1.699+0.506
baseline faults wait=1.7/214.0/4235.3 cpu=3.769+0.421
LeaseFS faults wait=4.5/303.1/7946.2 cpu=3.634+0.366 chunks=13.446
HDFS faults wait=2.6/13180.9/17137.7 cpu=4.745+0.673
LeaseFS small:4000 wait=10.3/229.5/563.7 cpu=0.468+0.145
HDFS small:1500 wait=2.6/6.9/21.1 cpu=1.476+0.471
baseline small:1500 wait=1.7/5.3/39.7 cpu=1.383+0.191
LeaseFS faults wait=4.5/248.2/7884.8 cpu=3.589+0.349 chunks=13.378
HDFS faults wait=2.9/13140.0/17170.4 cpu=5.266+0.751
LeaseFS small:4000 wait=11.0/37.8/75.1 cpu=0.454+0.140
```

## Machine L

```
d7619a0 Measure both cached read rows on one cluster
# 06:14:02 load 82.26 free 72G roll-over-ahead:500
LeaseFS roll-over-ahead:500 passed wait=7.4/63.5/330.8 cpu=9.122+1.046 MiB=2746 chunks=22.508 no-fault=331 kill-leader=78 pause-leader=142 kill-chunk-server=186 pause-chunk-server=213
22 16 13 19 18 14 332 78 40 19 22 19 20 21 14 14 22 78 49 31 20 26 26 22 16 14 16 24 26 36 22 12 15 14 21 15 15 17 142 62 57 23 21 36 23 29 93 55 16 186 214 15 28 22 36 62 31 12 11 13
# 06:17:23 load 80.04 free 72G roll-over-inline:500
LeaseFS roll-over-inline:500 passed wait=7.1/859.6/1155.1 cpu=8.710+0.924 MiB=2805 chunks=19.002 no-fault=446 kill-leader=1155 pause-leader=1130 kill-chunk-server=239 pause-chunk-server=310
18 21 19 15 19 16 446 58 25 24 17 16 17 13 13 15 15 1155 170 26 32 22 26 22 14 18 14 15 1130 170 17 17 14 17 22 15 13 11 119 240 35 19 27 24 15 18 117 29 13 42 311 75 21 45 17 28 26 16 13 18
# 06:20:55 load 70.84 free 72G dense-faults:2800
LeaseFS dense-faults:2800 passed wait=11.5/252.3/352.0 cpu=1.598+0.299 MiB=3571 chunks=9.720 kill-leader=56 lose-leader-host=21 pause-leader=225 kill-chunk-server=314 pause-chunk-server=313 cut-off-chunk-server=266 stall-disk=352
19 56 38 39 34 17 17 22 18 15 21 19 21 20 20 15 14 20 22 19 23 225 315 134 48 61 33 34 36 62 78 185 313 45 27 22 34 30 33 23 26 266 169 38 33 17 42 18 17 16 24 303 352 58 24 30 32 32 23 28
# 06:24:01 load 54.77 free 72G roll-over-ahead:2800
LeaseFS roll-over-ahead:2800 passed wait=16.1/174.3/597.0 cpu=2.002+0.348 MiB=3902 chunks=21.508 no-fault=347 kill-leader=146 pause-leader=378 kill-chunk-server=597 pause-chunk-server=597
33 28 23 34 27 23 348 145 65 69 36 35 38 30 37 30 35 146 91 62 129 62 57 33 20 31 27 31 62 53 77 79 74 61 54 44 36 40 379 524 100 69 154 163 82 131 98 272 216 598 258 102 112 80 60 69 83 68 53 43
# 06:25:59 load 59.23 free 75G readers:500
LeaseFS readers:500 passed wait=4.5/7.4/29.2 cpu=6.150+3.097 MiB=3065 chunks=5.722 follow=1.8/3.4/7.1 randomx16=1048MB/s,1000/s,1.8/3.5/19.2
11 9 22 17 17 8 7 9 7 7 29 10 7 10 9 9 8 10 9 6 9 6 6 7 7 9 13 10 8 11 10 9 12 11 11 10 8 8 11 11 7 8 9 8 10 16 10 9 10 11 12 8 11 12 10 10 9 9 8 9
# 06:27:36 load 34.35 free 75G overload:500
LeaseFS overload:500 passed wait=5.9/7114.8/7598.1 cpu=3.364+0.566 MiB=2078 chunks=3.000 limit-disks=7598
10 9 10 12 12 10 9 7 11 9 207 1114 1606 2228 2720 3310 4014 4522 5210 5439 6029 6717 7143 7602 6914 5964 5014 4047 3080 2130 1163 199 16 13 12 9 8 11 10 10 12 11 11 10 12 11 14 11 8 8 10 7 13 10 10 12 9 11 13 16
# 06:29:06 load 33.58 free 75G write-1
LeaseFS write-1 passed writex1=265MB/s,2024/s,0.0/13.8/277.8
# 06:30:28 load 44.38 free 74G HDFS write-1
HDFS write-1 passed writex1=109MB/s,835/s,0.2/29.7/103.5
# 06:32:10 load 35.84 free 62G write-16
LeaseFS write-16 passed writex16=346MB/s,2640/s,0.0/167.2/1243.1
# 06:33:32 load 44.84 free 74G HDFS write-16
HDFS write-16 passed writex16=373MB/s,2846/s,0.1/191.2/576.5
# 06:35:16 load 60.15 free 74G disk
1 x 32k for 3 s: 51 MB/s, 1570 syncs/s
6 x 32k for 3 s: 232 MB/s, 7067 syncs/s
1 x 4m for 3 s: 693 MB/s, 165 syncs/s
6 x 4m for 60 s: 756 MB/s, 180 syncs/s
Directly afterwards, when any cache or burst allowance is exhausted:
6 x 4m for 6 s: 804 MB/s, 192 syncs/s
# 06:36:44 load 33.08 free 71G roll-over-inline:2800
LeaseFS roll-over-inline:2800 passed wait=11.7/1188.9/1646.6 cpu=1.918+0.326 MiB=3748 chunks=18.406 no-fault=439 kill-leader=1585 pause-leader=1647 kill-chunk-server=325 pause-chunk-server=391
23 24 24 31 18 17 440 80 56 34 24 29 23 25 20 18 28 1589 745 62 54 60 34 17 23 19 34 30 1647 696 45 21 42 58 32 15 21 19 191 326 53 28 18 54 32 33 34 98 31 184 391 67 32 29 27 29 23 16 18 19
# 06:38:40 load 19.35 free 74G --label file-store small:1500
file-store small:1500 passed wait=2.4/5.7/27.3 cpu=2.394+0.338 MiB=2016 chunks=3.000
6 12 24 19 10 14 6 5 9 5 4 8 5 4 4 5 5 5 9 4 4 9 4 4 4 14 5 4 5 5 5 6 5 26 13 27 18 18 5 9 5 4 5 4 12 4 7 4 4 5 4 4 4 3 4 5 7 5 6 5
# 06:40:30 load 12.96 free 74G --label file-store small:2500 -- --drain-timeout 15s
file-store small:2500 passed wait=3.0/274.7/360.4 cpu=2.021+0.289 MiB=2481 chunks=3.000
17 6 8 13 6 8 6 9 7 16 14 8 10 6 34 31 30 29 30 7 14 27 30 36 29 25 14 8 9 7 6 6 6 5 7 7 6 6 6 7 12 9 25 31 30 33 29 35 27 32 29 11 31 330 360 12 48 40 36 44
# 06:42:32 load 16.23 free 74G small:6300 -- --warm-up 5s --drain-timeout 15s
LeaseFS small:6300 passed wait=11.6/18.1/40.7 cpu=0.468+0.158 MiB=3466 chunks=3.000
41 31 27 25 17 20 22 20 29 26 22 23 24 24 19 19 21 29 19 22 19 19 29 23 18 38 28 20 27 22 26 26 23 26 18 34 19 20 22 25 22 26 28 25 22 27 27 23 24 22 30 21 20 20 29 33 32 27 19 27
# 06:44:28 load 13.25 free 74G HDFS follow:500
HDFS follow:500 passed wait=3.4/9.7/111.2 cpu=8.421+9.695 MiB=4810 chunks=0.000 follow=26.6/92.5/144.9
65 60 84 77 58 77 54 59 52 46 76 46 104 65 63 75 112 63 59 47 52 74 82 64 63 65 56 58 48 43 57 64 102 62 54 60 64 58 46 60 56 59 71 53 70 83 51 62 39 58 49 52 59 59 66 67 49 49 38 74
# 06:46:17 load 14.80 free 74G done
```

## What HDFS holds

Feeds of 32 KiB/s for 60 s on Q, one run each. HDFS builds a backlog while its JVMs are cold, so it needs a long warm-up.

| Feeds | Warm-up | Congestion control | p99 ms | Worst wait per second |
|---|---|---|---|---|
| 1,750 | 30 s | BBR | 11 | at most 29 ms |
| 2,000 | 30 s | BBR | 3,369 | at most 42 ms after the first 12 s |
| 2,000 | 60 s | Reno | 165 | at most 30 ms after the first 3 s |
| 2,000 | 70 s | Reno | 433 | not recorded |
| 2,500 | 75 s | Reno | 33,538 | some feeds never caught up |

## Open questions from the series at 24436e3

- `small:4000` on Q had a p99 of 183 to 296 ms, against 42 at `a04ecd7` and 13, 230 and 38 at `d7619a0`. It writes 29 GB, more
  than the device's cache, and two of the three runs saw the device slow down. The commits were not alternated, so a
  regression is not excluded. `small:4500` at `a55c6a8` had 339 ms.
- The servers' resident memory in `faults:500` is three times the baseline's. It includes mapped files; no cause was isolated.
- The baseline's generator was patched to close its files after the measured time, as later ones do.

### Answers

- **`small:4000`.** In 12 s of a run on L the chunk servers wrote 1.008 bytes per payload byte and replica, and the device at
  most 1.034. They read 8 KiB, so neither the defragmenter nor compaction ran. The p99 was 30 ms through 30 GB, without a slow
  second of the device. So the servers add no writes that could fill Q's cache sooner. The run was not repeated on Q.
- **Memory.** It was not mapped files, which are 25 MiB per process. Until the first repair the nine servers hold 3.1 GiB.
  When a server returns, replicas are deleted and compaction runs at the disk's speed. It allocated a heap buffer per read
  and grew another per written run, and ZGC, which collects every 3 s, let the heaps of two servers grow from 130 MiB to their
  maximum of 1.4 GiB. Peak MiB in `faults:500`, one run each: 7,101 before; 6,228 with the read buffer reused; 5,372 with the
  run buffer presized and reused too. One buffer per moved replica is still garbage. `SoftMaxHeapSize` was not tried: a
  server whose live heap exceeded it would collect continuously.

## Machine L, 399346c, in run order

`steal` is in CPU seconds over the 16 cores. For most of the preceding hour the hypervisor had stolen 16 to 51% of the CPU time, so the
alternation with the baseline ran on Q. There the baseline's generator was not patched, so its last measured second includes the closes.
Time ran out for `files`, for HDFS's feeds and writes, and for the baseline's CPU time.

The device does not always slow down after 25 GB, as [roll-over.md](roll-over.md#the-disk) assumed. It took 47, 34 and 35 GB
without a slow second, and then slowed after 26 and 27 GB in the next two runs.

```
LeaseFS1 faults:500 passed wait=4.7/53.1/241.9 cpu=5.400+0.511 MiB=6318 chunks=14.686 kill-leader=42 lose-leader-host=10 pause-leader=9 kill-chunk-server=89 pause-chunk-server=183 cut-off-chunk-server=185 stall-disk=242 disk=17GB steal=14s
9 9 42 9 12 18 13 10 9 7 10 9 8 10 7 8 10 8 7 10 9 7 10 6 6 9 7 7 9 8 7 9 8 7 9 8 6 9 7 6 9 9 5 8 5 5 8 6 5 7 8 6 7 89 6 6 9 13 11 9 8 12 20 12 10 183 47 13 57 16 11 10 10 10 10 10 12 10 10 10 9 23 9 8 7 8 14 15 185 57 10 12 40 41 10 57 10 12 15 14 243 142 41 14 11 11 15 13 12 15
HDFS faults:500 passed wait=6.3/13295.6/17285.1 cpu=6.963+1.269 MiB=5756 chunks=0.000 kill-leader=451 lose-leader-host=3703 pause-leader=4317 kill-chunk-server=3228 pause-chunk-server=17285 disk=13GB steal=138s
52 42 453 46 56 75 53 90 66 54 75 70 72 70 3703 2720 1958 971 77 62 101 119 80 63 100 68 75 66 81 68 4325 3621 2753 1769 774 83 66 49 57 63 61 83 61 59 68 58 57 53 45 53 59 61 89 3228 2310 1335 346 65 74 63 51 69 76 70 76 17302 17302 16318 15335 14352 13435 12452 11600 10617 9634 8651 7602 6619 5636 4620 3637 2638 1630 635 99 67 73 67
LeaseFS small:7000 passed wait=17.4/25.9/83.5 cpu=0.372+0.150 MiB=3880 chunks=3.000 disk=47GB steal=117s
83 32 29 32 28 59 30 30 30 32 40 29 34 28 32 37 31 28 28 29 34 29 32 29 32 38 31 31 28 30 33 36 31 30 30 30 32 30 31 29 30 33 28 28 26 37 41 31 31 30 36 36 33 31 31 32 34 28 36 31
LeaseFS dense-faults:4900 passed wait=17.4/159.1/380.7 cpu=1.232+0.232 MiB=5434 chunks=9.888 kill-leader=69 lose-leader-host=37 pause-leader=30 kill-chunk-server=171 pause-chunk-server=316 cut-off-chunk-server=381 stall-disk=304 disk=34GB steal=67s
33 69 42 45 42 28 26 29 28 37 26 31 32 28 29 30 29 28 26 24 27 171 172 79 78 39 36 34 52 40 37 301 317 53 38 35 60 34 28 29 28 381 248 47 31 37 61 35 28 35 33 305 291 77 27 40 46 35 32 28
LeaseFS roll-over-ahead:4900 passed wait=17.2/61.6/326.7 cpu=1.367+0.248 MiB=5679 chunks=21.858 no-fault=152 kill-leader=67 pause-leader=66 kill-chunk-server=273 pause-chunk-server=327 disk=35GB steal=91s
30 126 115 30 30 40 153 74 52 43 29 40 28 29 32 40 32 67 47 39 45 38 62 58 35 26 25 31 36 45 51 39 27 67 27 24 33 26 274 266 56 37 82 44 29 34 51 40 36 328 322 28 29 35 43 33 29 33 84 26
LeaseFS roll-over-inline:4900 passed wait=19.3/1460.2/2213.9 cpu=1.253+0.239 MiB=5766 chunks=16.459 no-fault=1001 kill-leader=1465 pause-leader=1099 kill-chunk-server=514 pause-chunk-server=2214 disk=34GB,slow=15s,after=26GB,at=369MB/s steal=76s
29 65 36 27 26 34 1004 334 60 84 31 28 32 29 27 33 27 1466 532 146 39 32 48 40 74 85 78 59 1106 113 34 41 26 25 32 28 27 27 226 514 97 37 25 39 31 28 48 350 247 344 1352 889 635 709 975 1057 1098 1073 1581 2228
LeaseFS small:9000 passed wait=4505.6/15605.8/17563.6 cpu=0.305+0.169 MiB=5241 chunks=3.000 disk=58GB,slow=33s,after=27GB,at=502MB/s steal=95s
57 34 30 31 44 31 26 31 54 27 27 31 45 40 30 30 44 32 27 26 29 26 27 27 34 516 1704 2654 5046 5898 6980 7602 8913 10224 11010 11665 13042 15139 15663 16581 17039 17433 17564 17564 17433 16908 16712 16122 15598 15073 14549 14025 13566 12976 12452 11928 11338 10551 9699 8716
LeaseFS write-1 passed writex1=189MB/s,1440/s,0.0/22.6/290.0 disk=48GB steal=372s
1 x 32k: 37 MB/s, 1143 syncs/s, worst write 2 ms
6 x 32k: 197 MB/s, 5998 syncs/s, worst write 3 ms
deleting every 256 MiB for 60 s, 6 x 4m: 1369 MB/s, 326 syncs/s, worst write 44 ms
6 x 4m: 1800 MB/s, 429 syncs/s, worst write 54 ms
MB/s per 2 s: 1830 1872 2139 2023 2130 2353 1270 484 683 2246 2405 2241
LeaseFS write-16 passed writex16=471MB/s,3593/s,0.0/108.0/1759.2 disk=91GB,slow=2s,after=8GB,at=994MB/s steal=19s
LeaseFS read passed readx16=21078MB/s,160815/s,0.0/2.0/29.1 readx1=3287MB/s,25079/s,0.0/0.7/20.8 disk=3GB steal=22s
HDFS read passed readx16=12436MB/s,189751/s,0.0/1.8/44.2 readx1=1098MB/s,16748/s,0.0/0.6/11.9 disk=3GB,slow=3s,after=0GB,at=959MB/s steal=13s
LeaseFS readers:500 passed wait=5.1/9.9/22.3 cpu=8.136+2.999 MiB=4089 chunks=4.378 follow=2.2/5.4/14.8 randomx16=1047MB/s,999/s,1.6/4.5/13.0 disk=5GB steal=14s
11 17 11 22 9 15 11 17 18 14 11 8 12 15 10
LeaseFS large:135 passed wait=6.4/16.0/27.4 cpu=19.198+2.141 MiB=3285 chunks=16.859 disk=30GB steal=16s
21 27 22 26 18 21 21 24 17 19 24 22 13 25 20 13 17 15 15 17 15 13 17 21 16 22 14 12 17 12 14 13 12 11 18 22 10 14 13 16 14 12 12 13 17 13 15 22 15 21 14 13 13 24 19 20 17 16 16 26
```

## Machine Q, a04ecd7

The figures before huge pages, coalesced wake-ups, overlapping chunks and the queue of closes.

### Worst flush wait under faults

Scenario `faults:500`, in ms. Files are prefilled, so feeds cross chunk boundaries. LeaseFS's dead server timeout is
4 s, so it repairs during the outages. A lost host is a dropped network for LeaseFS, and SIGKILL of the NameNode and its
failover controller for HDFS.

| Fault | LeaseFS | HDFS | Target | |
|---|---|---|---|---|
| leader killed | 21, 30, 18 | 548 | 100 | met |
| leader's host lost | 21, 13, 14 | 3,865 | 100 | met |
| leader paused 20 s | 36, 24, 20 | 3,996 | 100 | met |
| chunk server killed | 141, 76, 76 | 3,189 | 250 | met |
| chunk server paused 20 s | 386, 175, 179 | 17,236 | 500 | met |
| chunk server cut off 8 s | 227, 181, 188 | not run | 500 | met |
| disk stalled 8 s | 243, 230, 234 | not run | 500 | met |

The same targets apply at 3,150 feeds, which is 79% of the largest load held, and when a fault lands on a roll-over of all
files. An inline roll-over may wait 1 s for a failover. Outages last 1 to 6 s, and there is no prefill. The two scenarios
with 500 feeds ran at the same time, on separate cores and one disk. Misses are bold.

| Fault | `dense-faults:3150` | `roll-over-ahead:500` | `roll-over-ahead:3150` | `roll-over-inline:500` | `roll-over-inline:3150` |
|---|---|---|---|---|---|
| none | | 76, 68, 76 | 74, 65 | 244, 208, 245 | 262, 207 |
| leader killed | 32, 27, 29 | 41, 44, 34 | 48, 51 | 999, 801, 959 | **1,480, 1,361** |
| leader's host lost | 22, 23, 25 | | | | |
| leader paused | 22, 26, 19 | 26, 19, 32 | 26, 27 | 806, 922, 938 | **1,313, 1,142** |
| chunk server killed | 148, 123, 136 | 90, 82, 78 | 175, 237 | 169, 206, 213 | **265**, 248 |
| chunk server paused | 243, 249, 244 | 188, 189, 179 | 231, 227 | 268, 319, 280 | 473, 252 |
| chunk server cut off | 279, 346, 277 | | | | |
| disk stalled | 259, 478, **560** | | | | |

### Feeds per machine, and CPU

The disk is the limit. Its 500 MB/s carry 5,000 feeds of 32 KiB/s, or 159 of 1 MiB/s. One run of 60 s each; `small` has no
prefill, so no chunk fills. The last column counts the seconds in which a device write took 10 ms or more.

| System | Scenario | p99 ms | Server CPU ms per flush | Saturated disk |
|---|---|---|---|---|
| LeaseFS | `small:4000` | 42 | 0.50 | never |
| LeaseFS `d308ee6` | `small:4500` | 202 | 0.46 | 1 s |
| LeaseFS `2fb3b26` with ZGC | `small:9000` | 7,356 | 0.34 | 21 s, at 504 MB/s |
| HDFS | `small:1500` | 2,597 | 2.52 | never |
| LeaseFS | `large:135` | 61 | 13.8 | 1 s |
| HDFS | `large:135` | 1,357 | 25.2 | 13 s, at 439 MB/s |

- 9,000 feeds of 32 KiB/s at p99 <= 100 ms: **missed**. They need 885 MB/s. For the first 23 measured seconds, until
  the disk slowed down, the worst wait was 68 ms.
- 0.4 ms of server CPU per flush: **missed** at the load that was held. The cost falls as more flushes share a wake-up.
- 1 MiB/s feeds at 85% of the disk's limit, which is 135: met.
- HDFS's long waits at 1,500 feeds were all in the first 12 measured seconds. After them its worst wait was 30 ms.

### Streams, small files and readers

One run each: 60 s for writes and followers, and 20 s for the others. The write rows read back only each writer's last
two files. Writers delete as they go, so the disk stays fast, and the target is 80% of 2.1 GB/s over three replicas. The last two rows
are from `d7619a0` on L, where HDFS used BBR.

| Scenario | LeaseFS | HDFS | Target | |
|---|---|---|---|---|
| `write-1` | 313 MB/s | 152 MB/s | 560 MB/s | **missed** |
| `write-16` | 510 MB/s | 283 MB/s | 560 MB/s | **missed** |
| `files`: 4 KiB files created, written and closed, 64 threads | 3,700/s | 674/s | | |
| `files`: opened, read and closed | 15,300/s | 7,200/s | | |
| `read`, 1 stream | 3.9 GB/s | 1.3 GB/s | twice HDFS | met |
| `read`, 16 streams | 12.3 GB/s | 15.1 GB/s | twice HDFS | **missed** |
| acknowledged to followed, p99 (`readers:500`; HDFS `follow:500`) | 3.4 ms | 93 ms | 20 ms | met |
| flush p99 beside 1 GB/s of Zipf reads (`readers:500`) | 7.4 ms | not run | 100 ms | met |

### Overload and extra chunks

Without faults, `small:4000` issued no extra chunk. The overloaded `small:9000` issued 0.067 per feed in 65 s, or 3.7 per
feed and hour. Its wait grew steadily to 9.1 s, and was normal 14 s after that peak. In `overload:500` (`d7619a0` on L) the
disks are limited to 65% of the offered bytes for 20 s. The wait grew to 7.6 s and was normal 2 s after the limit ended,
with no extra chunk.
