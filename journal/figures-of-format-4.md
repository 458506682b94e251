# The runs behind the figures of format 4

2027-01-10

[Performance](../docs/performance.md) has the summary. Each set had a fresh virtual machine of 32 AMD EPYC cores, 125 GiB and one disk, with PostgreSQL 15. No run warmed the machine first, and none is left out.
62775a52 is the last release, and 675a3df the first version. Each build ran under its own lab. "Waited" is the seconds for which the machine's cores waited for the host's, in that turn.
CPU is in µs a transfer: agents, decoding, the standby's servers, coordinators with etcd, and the primary's servers.

## `local`, on a contended host

`bench --size local --for 30s`. Physical streaming shared the turn of 429dda29. Five of the six runs of Tidemark have no score. Each of those had one violation, which the rate accounts for.

| Replicator | Committed | Age p50, p99, most (ms) | Commit p50, p99 (ms) | Points a second | CPU | Waited | Seed |
|---|---|---|---|---|---|---|---|
| 62775a52 | 18,461 | 254, 455, 539 | 3,981, 6,144 | 16 | 164, 22, 102, 37, 683 | 103 | 1516291429 |
| 429dda29 | 4,833 | 365, 667, 764 | 10,066, 10,218 | 20 | 493, 48, 296, 212, 1,283 | 1,458 | 770299972 |
| Physical | 19,999 | 47, 122, 144 | 3.9, 156 | | 0, 17, 72, 0, 487 | | 2684465311 |
| 62775a52 | 10,534 | 273, 459, 540 | 9,721, 10,117 | 20 | 264, 32, 150, 78, 869 | 336 | 3992216854 |
| 429dda29 | 16,463 | 244, 535, 732 | 6,925, 10,066 | 29 | 186, 21, 128, 57, 678 | 348 | 1465771029 |
| Physical | 20,001 | 47, 122, 166 | 4.3, 848 | | 0, 17, 69, 0, 491 | | 2699636073 |
| 62775a52 | 15,375 | 262, 495, 644 | 9,388, 10,066 | 17 | 192, 24, 117, 49, 733 | 207 | 3482238837 |
| 429dda29 | 20,432 | 216, 397, 467 | 388, 1,801 | 33 | 158, 17, 112, 41, 601 | 74 | 2705811543 |
| Physical | 20,000 | 45, 53, 67 | 2.2, 9.7 | | 0, 22, 80, 0, 451 | | 3284641947 |

Within each build the rate follows the host's waiting, so this set cannot tell the builds apart. It does show that physical streaming has slack where Tidemark has none.

## `dense`: no regression against the last release

`bench --size dense --warmup 30s --for 15s`, ended after 250 s. [Three builds](spacing-the-marks.md#the-figures) had committed 5,351, 4,060 and 2,480 a second, each on another host. The one violation of each finished run was the rate.

| Commit | First sync point after | Committed | Age p50, p99, most (ms) | Points a second | CPU | Waited | Seed |
|---|---|---|---|---|---|---|---|
| 62775a52 | Never | | | | | 158 | Not kept |
| 429dda29 | 26 s | 2,811 | 1,010, 1,515, 1,625 | 11.5 | 3,951, 210, 1,426, 1,104, 3,910 | 9 | 2116019598 |
| 62775a52 | Never | | | | | 45 | Not kept |
| 429dda29 | 27 s | 3,720 | 1,076, 1,988, 2,108 | 9.6 | 3,046, 170, 1,005, 785, 3,214 | 32 | 3991010935 |
| 62775a52 | 56 s | 2,325 | 1,188, 2,321, 3,436 | 6.5 | 7,150, 523, 2,144, 862, 8,062 | 13 | 4179684186 |
| 429dda29 | 26 s | 4,134 | 1,081, 1,714, 1,807 | 10.2 | 2,666, 150, 945, 613, 2,795 | 4 | 2476870832 |

The old lab's link had [a fault of its own](spacing-the-marks.md#why-dense-lost-etcd-it-was-the-lab), so not all of the gain is the product's. One build on one quiet host varies from 2,811 to 4,134, which is most of the spread of those three.
But no run reached the first one's 5,351, so a loss since that build is not ruled out. [Builds before the first release](earlier-figures.md#dense) carried the whole load.

The agents took 11 cores in every run, whatever was committed, and the primary's servers 11 to 12. Up to 320 processes waited for the disk. We took no profile.
In the second run of 429dda29 the agents logged 120 times that replication had stopped and would start again. We did not keep why, or when.

## The drain, and an idle pair

`bench --size local --drain --backlog 1000000`, all with the lab of 429dda29. All six have a score. The last release's drain left out the primary's decoding, so it was not run.

| Replicator | A second | CPU: agents, decoding, standby | Waited | Seed |
|---|---|---|---|---|
| Physical | 87,761 | 0, 0.8, 15 | 7 | 2307433279 |
| 429dda29 | 107,455 | 40, 6.7, 38 | 3 | 961170768 |
| Physical | 123,936 | 0, 0.7, 10 | 41 | 2437435469 |
| 429dda29 | 110,581 | 42, 7.3, 37 | 16 | 3559467476 |
| Physical | 117,685 | 0, 0.9, 10 | 4 | 2201805581 |
| 429dda29 | 117,755 | 41, 7.3, 36 | 10 | 1161856100 |

After each drain, `tidemark-lab up --nodes 4` rested for 15 s, and we read `/proc/PID/stat` over 10 s, with the children that had ended. A pair's agents took 116, 116 and 122 ms a second, and its servers 85, 106 and 113.
**So the goal of 0.15, which [one run had met](spacing-the-marks.md), is missed here.** That run had four cores, files in memory, and counted only processes that were alive. We do not know which of those makes the difference, or whether a lab 15 s old is still busy with its start.

## The cost to the primary

429dda29, with `bench --size local --nodes 2 --cost --rounds 1 --local-rtt 1ms --flush 500us --warmup 9s --for 5s` and files in memory. The three forms took turns, and each began with stock's run. The host was quiet: no turn waited over 8 s.
"Overlap" is `--replicas 1 --set 'tidemark.memory_snapshots = never'`, and "in turn" is `--replicas 1`. Each cell has stock's figure and then ours. 62775a52's lab cannot add a region's waits, so it was not run.

| Form | Peak | p50 at half of stock's peak, ms | p99 | The primary's servers, µs a transfer | Seed |
|---|---|---|---|---|---|
| Overlap | 12,434; 8,980 | 5.06; 6.39 | 103; 113 | 464; 616 | 495190465 |
| In turn | 14,207; 8,946 | 4.81; 10.85 | 14.9; 147 | 436; 610 | 3785460180 |
| No replica | 20,841; 11,427 | 2.13; 1,051 | 6.5; 1,309 | 338; 502 | 231988613 |
| Overlap | 14,079; 10,288 | 4.98; 6.49 | 16.0; 45.6 | 442; 570 | 2540416459 |
| In turn | 14,279; 9,170 | 5.16; 9.43 | 16.2; 51.9 | 417; 600 | 3647424230 |
| No replica | 21,830; 12,564 | 2.07; 702 | 6.3; 1,010 | 321; 457 | 1966625264 |
| Overlap | 14,886; 10,052 | 4.86; 7.58 | 15.3; 81.0 | 414; 595 | 4287691733 |
| In turn | 14,294; 8,530 | 4.93; 11.46 | 15.2; 252 | 435; 658 | 4105460277 |
| No replica: **no score**, with 9,480 of 10,504 a second | 21,007; 11,164 | 2.13; 2,243 | 6.6; 2,711 | 337; 517 | 1284221214 |

The overlap by itself gains about 0.09 of stock's peak, and 3 to 4.5 ms at the median. [An earlier entry](where-a-commits-cpu-goes.md#what-bounds-each-figure) says what bounds each figure.
