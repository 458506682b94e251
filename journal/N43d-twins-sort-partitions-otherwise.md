# N43d: a failover promotes rows that lie in the wrong partitions, if no scan has compared the twins' libraries yet

2027-01-05. This bug is open, and narrower than it was.

**How it shows.** A table is partitioned by a range of text, and only the primary gets a new version of that collation. The standby stores each row where the primary chose, and would look for some of them elsewhere. After a
failover that did not ask, the new primary found 47 of 100 rows by their key. The script plays the upgrade by changing the collation's rules in the primary's catalog.

**The cause.** The check of [N43b](N43b-a-failover-promotes-outdated-indexes.md) compares a server with its own record, and the standby's is right. A switchover [compares the twins](D1c-rows-in-the-wrong-partition.md), but a failover cannot ask the primary.

**What is mended.** A failover ignored even what a scan had found. Now its plan, and each node before it opens, read the last scan's findings. Rows in the wrong partition, or a partition key's collation that differs between the twins,
need `--accept-outdated-indexes`. `TestAStandbyThatWouldLookInOtherPartitionsIsNamed` has two further steps. It costs one more query on each node in the plan, and one in the promotion.

**What is left** is the time from such an upgrade to the end of the next scan, which starts an hour after the last by default. `tidemark verify --schemas` after an upgrade ends it. A read at a sync point by such a key can miss those rows too.

**The attempt.** Only the rows can show it without the primary, so the scan's own test, `tidemark.misplaced_rows`, was tried as the plan's check. It took 1.1 to 1.5 s for one cached partition of 269 MB, on a busy machine. That is minutes for a
large table, with no primary, and a check that gives up early proves nothing. A fix would have the primary send its libraries' versions ahead of its rows, which changes the stream's format.
