# N43d: a failover promotes rows that lie in the wrong partitions, if the twins' libraries have not been compared yet

2027-01-06. This bug is open, and narrower than it was.

**How it shows.** A table is partitioned by a range of text, and only the primary gets a new version of that collation. The standby stores each row where the primary chose, and would look for some of them elsewhere. After a
failover that did not ask, the new primary found 47 of 100 rows by their key. The script plays the upgrade by changing the collation's rules in the primary's catalog.

**The cause.** The check of [N43b](N43b-a-failover-promotes-outdated-indexes.md) compares a server with its own record, and the standby's is right. A switchover [compares the twins](D1c-rows-in-the-wrong-partition.md), but a failover cannot ask the primary.

**What is mended.** A failover ignored even what a scan had found. Now its plan, and each node before it opens, read the last scan's findings. Rows in the wrong partition, or a partition key's collation that differs between the twins,
need `--accept-outdated-indexes`. `TestAStandbyThatWouldLookInOtherPartitionsIsNamed` has two further steps. It costs one more query on each node in the plan, and one in the promotion.

That left the time to the end of the next scan, which starts an hour after the last by default, or never. But a server loads its libraries only when it starts. So a standby's node that has such a key now compares
the versions with its twin's once for each life of the primary's leader, and whenever its own keys or versions change (`internal/audit/verify/libraries.go`). It records a difference, and takes the finding back once they agree.
The same test has two more steps, and fails without this. It costs each node a query of its catalog every 10 s. One that has such a key also reads one record of etcd each time, and has the primary's catalog queried after each start of its own agent or of the primary's server.

The first form of that had two faults, and the test has a step for each. It dumped the primary's whole schema, even with scans disabled and again every 10 s if that failed, and a migration's lock held the comparison up.
And a finding stayed after the last key that sorted by the collation had been dropped, so a failover asked for a consent that nothing needed.

**What is left** is a primary that is lost within about 10 s of its start with the new library. Rules that change with no new version, as in the script, are still found only by a scan
or by `tidemark verify --schemas`. A read at a sync point by such a key can miss those rows too.

**The attempt.** Only the rows can show it without the primary, so the scan's own test, `tidemark.misplaced_rows`, was tried as the plan's check. It took 1.1 to 1.5 s for one cached partition of 269 MB, on a busy machine. That is minutes for a
large table, with no primary, and a check that gives up early proves nothing. A fix would have the primary send its libraries' versions ahead of its rows, which changes the stream's format.
