# N49: a rebuild that was frozen kept every other rebuild out, and no side took writes

2027-01-05

**How it showed.** Commands were stopped with `SIGSTOP` at random moments, while the same command was run from elsewhere and the clusters were swapped. In one of some 60 rounds a `rebuild` was stopped as it fenced the standby.
Five more rebuilds timed out there, and the primary had no lease until the first one was resumed. An operator's machine that is cut off would do the same.

**The cause.** The fence compares and swaps in a transaction, which locks the row of `tidemark.pins`. Tidemark's sessions have no limit on the time for which they may be idle in one.

**The fix.** That transaction now ends its session after 5 s of silence (`database.Briefly`). So do the short transactions of `init` and `repair`. A rebuild that was merely slow fences the server again.

**The test.** `TestAFrozenRebuildDoesNotKeepAnotherOut`.

**The cost.** One more round trip to each server.

In the other rounds, with `switchover`, `failover` and `rejoin` too, and half of them with replicas, the resumed command finished or gave up. No acknowledged write was missing from both the primary and the reports of lost writes.
