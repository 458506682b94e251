# T9922: a rejoin guesses without consent if the home has an empty disk

**Open.**

**Found by** a model's independent test of the fixes to the rejoin.

**How it shows.** A home comes back with an empty disk, and a plain `rejoin` rolls back the other part of an acknowledged transfer. The report says that it is incomplete. But if the home gets its own
disk back and the new primary is lost, the only way back gives up every commit above the sync point, although all disks are whole.

**Cause.** `FinishDeposed` waits only for a primary's disk that has not been checked. An empty one has been enrolled as a standby by then.

**No fix was tried.** The part should wait for `--discard-unreported`. Every rejoin beside a replaced disk would then need that flag whenever a part happens to be prepared, the fault scenarios' too, and there was
no time to go through those.

**Test.** Its script in `test/known-bugs` is expected to fail.
