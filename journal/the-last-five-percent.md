# Where the primary's extra CPU went

5 January 2027.

## The problem

`payments` seemed about 5% dearer on the primary than at c8b3554, and [a profile had shown no single cause](../evidence/cost-of-the-safeguards.md). Runs in turn cannot show so little: c8b3554 alone gave 458, 546 and 474
CPU seconds for a million transfers on one machine. So we ran two labs at once and compared their profiles. Two copies of one build then differed by 0.2%.

## What we found

**Our hooks were dear because they were cold.** The library's share of an application's backend had grown from 2.6% to 4.7%. Among its dearest functions was `tm_in_gate`, which only reads a variable. Each hook lay on another page, and a backend that has
just been woken has none of them in its caches. That is also why counting instructions had found so little.

| Build | The library's share of a backend |
|---|---|
| c8b3554 | 2.6% |
| Before this change | 4.5 to 4.7% |
| With link-time optimisation and direct calls. It took 16 s to build. | 3.5% |
| **With direct calls, and the hot functions linked side by side** (`extension/hot.ld`) | 2.8% |
| The same, and a check of size that skips rows which fit a page, on a quiet machine | 2.4%, against 1.9% for c8b3554 there |

The guard of our own tables also looked up their schema by name in every statement. It now remembers it. That saving was too small to measure.

**Autovacuum fell inside one build's window and outside the other's.** In both profiles with autovacuum on, its workers analysed the tables during the new build's window and not during c8b3554's, and the backends then planned their statements again.
We did not find out why it comes earlier. Both builds must pay for it in a longer run, but we made none to confirm that.

**The agent's own sessions cost more,** among them those that renew leases. That is about 1% of a core for each node. It is periodic work, so it should not grow with the load.

## How it stands

These are the primary's CPU seconds for a million transfers, on a machine of 8 cores, with two nodes. The new build also [captures old rows](capturing-old-rows.md). Every run committed what was offered.

| Runs | c8b3554 | Now | More |
|---|---|---|---|
| In turn, 4,000 transfers a second for 30 s | 458, 546, 474 | 505, 571, 568 | 10%, 5%, 20% |
| Side by side, 1,500 a second for 30 s | 535, 587 | 593, 650 | 11%, 11% |
| Side by side, with autovacuum off | 621, 613, 616 | 642, 634, 635 | 3.4%, 3.3%, 3.1% |

In the last line, about 15 of the 20 seconds are the agent's sessions, which leaves about 1% for the backends. So `payments` is still dearer than it was.

The runs in turn also had a worse commit p99, of 25, 87 and 137 ms against 22, 30 and 20, and we did not explain that. Side by side it was 17 and 30 ms against 13 and 18, and with autovacuum off 26, 121 and 201 against 30, 111 and 165.
With autovacuum off, the standby's servers used 8 to 9% more than at c8b3554, the agents 4 to 7%, and the coordinators with etcd 40 to 42%. We did not look into those.
