# What the fixes of format 3 cost

2027-01-09. Alternating runs against 4978ca28, on a virtual machine with 32 cores and one disk for everything. The fixes are measured together, and not one by one.

## Payments at 20,000 a second

`tidemark-lab bench --size local --for 30s`, at 248f5b4f, which has the fixes to the commit path. The host was contended, so the first two pairs did not carry the load, and have no score.

| | 4978ca28 | 248f5b4f |
|---|---|---|
| Committed a second | 14,056, 16,898, 20,020 | 13,959, 15,577, 19,997 |
| Seconds for which the CPUs waited for the host | 2,006, 355, 49 | 462, 252, 2 |
| Age p99, ms | 534, 483, 388 | 419, 427, 286 |
| Commit p50, ms | 10,016, 5,505, 4.9 | 10,016, 9,111, 7.2 |
| Commit p99, ms | 10,117, 9,482, 110 | 10,066, 10,066, 332 |
| Primary's CPU, µs a transfer | 695, 642, 555 | 707, 686, 610 |
| Agents' CPU, µs a transfer | 179, 152, 134 | 200, 182, 159 |

The newer commit had the quieter host in every pair, and still used more CPU and committed no more. So its lower age is no gain of ours.

## Payments at 3,000 a second, with a replica

`tidemark-lab bench --size small --replicas 1 --rate 3000 --for 12s`, at ae969767. No run had a violation. The `week` workload, and the times of a switchover and a failover, were not measured.

| | 4978ca28 | ae969767 |
|---|---|---|
| Commit p50, ms | 2.54, 2.73, 2.59 | 3.60, 3.88, 3.83 |
| Commit p99, ms | 68.7, 11.0, 10.3 | 17.6, 19.7, 18.3 |
| Age p99, ms | 299, 140, 131 | 150, 143, 138 |
| Primary's CPU, µs a transfer | 885, 900, 871 | 954, 1,012, 1,018 |
| Agents' CPU, µs a transfer | 369, 391, 373 | 557, 587, 591 |

The same again at 1a158a83, with the later fixes. No run had a violation.

| | 4978ca28 | 1a158a83 |
|---|---|---|
| Commit p50, ms | 2.88, 2.71, 2.53 | 4.31, 3.77, 3.79 |
| Commit p99, ms | 74.0, 11.4, 9.9 | 26.5, 16.4, 18.1 |
| Age p99, ms | 384, 140, 136 | 149, 141, 148 |
| Primary's CPU, µs a transfer | 958, 891, 856 | 1,030, 986, 999 |
| Agents' CPU, µs a transfer | 412, 396, 375 | 607, 579, 592 |

And at ba89c80c. The host was contended in all runs of 4978ca28 and in the last of the newer commit, so these show only that the later fixes left the median about where it was. No run had a violation.

| | 4978ca28 | ba89c80c |
|---|---|---|
| Seconds for which the CPUs waited for the host | 39, 59, 49 | 0, 2, 109 |
| Commit p50, ms | 4.46, 5.56, 4.86 | 3.62, 4.06, 4.25 |
| Commit p99, ms | 112, 157, 296 | 16.3, 21.6, 2,711 |
| Age p99, ms | 411, 165, 190 | 254, 144, 153 |
| Primary's CPU, µs a transfer | 1,020, 1,019, 987 | 950, 1,029, 1,035 |
| Agents' CPU, µs a transfer | 470, 488, 464 | 561, 602, 587 |
