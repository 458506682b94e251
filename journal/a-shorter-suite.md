# A shorter suite

2027-01-10

**The problem.** A whole run took 42 to 45 minutes on 32 cores. Its tests need 49,500 core-seconds, which is 26 minutes, and the runner kept only 24 cores busy. An idle lab burns 1.4 cores, which is half of all that.

The gains in this table are from an earlier trial, on three cores or by simulating the queue. With all of them that trial's whole run took 27 minutes on 29 cores.

| Change | Gain by itself |
|---|---|
| Start a test while a tenth of the cores is idle, in place of a budget of 80% | 6.5 minutes, simulated |
| One thread for a test lab's etcd, coordinators and link, and two for an agent | 3.5 minutes; an idle lab went from 1.45 to 1.20 cores |
| Compile the extension on all cores | 1.5 minutes |
| Run `initdb` once | 1 minute; 42% of the CPU of short tests of the extension |
| Read the kernel's lists of children, and not all of `/proc` | 28 to 3 ms for each kill |

Benchmarks and the race detector's scenarios keep Go's own number of threads. No test was dropped, and none is retried.

These gave nothing in that trial: `GOGC`, `SCHED_BATCH`, a scenario's last reads side by side, and two cores of its own for each scenario, which starved its load. Choosing tests by imports selects 92% of the suite, so
`-since` goes by folders, and is no proof.

I left out the trial's fallback for a kernel without lists of children. Every distribution's kernel has them.

## The first whole run here

It took 29 minutes with an empty build cache, and 609 minutes of CPU. For several of those minutes the machine was three quarters idle. 285 tests had no cost yet, so each counted as a long one and held the next
back for two seconds, although most ended at once. A job that has ended now holds nothing back, and the costs were taken anew from that run.

The second took 22 minutes with a warm cache, and 584 minutes of CPU. Eight tests failed in the first, seven of them through that day's changes. One failed in the second, by [an older bug](bugs/B1-damaged-history-is-blamed-on-the-checkpoint.md).

The third took as long, and one test failed, again by [an older bug](bugs/B2-init-meets-a-replicas-restart.md). Both bugs were races that no seed decides.

Much less would take a cheaper idle lab. That cost is the product's.
