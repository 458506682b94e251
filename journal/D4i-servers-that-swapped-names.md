# D4i: after a refill on a new disk, the old primary keeps other secrets by name

2027-01-06

**Open.** The case in `test/known-bugs` has two foreign servers swap names on the primary after the sync point, loses that primary and the standby's disk, fails over and rejoins. On the old primary, each is then left with the other's token.
By the code, the same happens to user mappings, whichever twin made the swap. It also happens to a role that took the name of one that was dropped after the point, or whose rename the node replayed as a standby. None of those was run.

**Why it stays.** [D4h](D4h-names-swapped-after-the-point.md) notes only the renames of roles on a primary. The same for foreign servers and user mappings, on both twins, was not tried.

**What an operator can do.** Set every secret again on the new primary, as the failover's plan asks. That replaces the twin's.
