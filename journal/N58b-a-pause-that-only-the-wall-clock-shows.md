# N58b: a primary woke with the rest of its lease, although its wall clock showed the pause

2027-01-06

**How it showed.** A hypervisor can stop a guest's monotonic clock during a pause, while the wall clock is set right as the guest wakes. We played that with the case of [N58](N58-a-machine-whose-clocks-were-frozen.md),
changed to set only the monotonic clocks back. After a failover the old primary woke, and acknowledged a write.

**The cause.** The lease went by the monotonic clock alone.

**The fix.** A token notes the wall clock too. A lease that has ended by the wall clock alone is *in doubt*, and each check of the fence before a write, after a use of a sequence, and after a commit then waits
(`tm_fence_await_verdict`). A server that is still the primary gets its next renewal, and goes on. One that was deposed gets none, and refuses once the lease has ended by the monotonic clock too. In the changed case that took 5.4 s.

To refuse at once was rejected, since one wrong wall clock would then fail payments, and cut off the clients whose commits were on their way.

**The tests.** `TestALeaseThatHasEndedByTheWallClockWaitsForARenewal` and `TestACommitThatWasFrozenOnItsWayWaitsForARenewal` fail without the fix.

**The cost.** One more reading of the wall clock in each check. A step ahead by more than is left of the lease, which is 5 to 6 s, holds that server's writes until the next renewal, in about a second. Sync points can wait as long.
It takes a few seconds if the server's agent is down and another process renews for it.

**What is left** is [N58](N58-a-machine-whose-clocks-were-frozen.md): the time before the wall clock is set right. And while the lease is in doubt, `tidemark.state()` and the report to libpq still call the server writable.
