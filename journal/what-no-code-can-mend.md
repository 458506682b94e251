# Three limits that no code can lift

2027-01-05

[The limits](../docs/limits.md) were read against the promises. Those that broke one became [N41](bugs/N41-a-retired-node-and-a-lost-etcd.md) and
[N44](bugs/N44-what-was-done-to-an-extensions-objects.md), or are among the known issues. These three stay. The first two break a promise all the same,
and so are among the known issues too, as [N52](bugs/N52-a-forced-failover-on-a-false-word.md) and [N53](bugs/N53-a-function-that-fails-on-the-standby.md).

**A forced failover on a false word.** Take two runs. In the first, the primary's region and the witness are destroyed. In the second they run on, and are cut off from the standby's region.
The standby's region gets the same messages in both, which is none. The primary, in the second, sees just what it would if the standby's region had been destroyed, and it is promised to go on writing then.
So whatever promotes the standby in the first run makes two writable sides in the second. The only alternatives are never to promote without a quorum, which is what happens unless `--force` is given,
or to stop the primary whenever the standby is silent. The same holds for `rebuild --without` and `unfence`.

**A function that fails only on the standby, on purpose.** It can tell the servers apart by the time of day alone, and whether a function ever does so cannot be decided from its text. The standby must run it to build its index.
If it left the entry out it would give wrong answers after a handoff, so it stops, says which function it was, and loses nothing. That is a delay, which the promises allow.

**The hold on migrations lets `TRUNCATE` through.** No promise rests on that hold. A standby that stays behind has the switchover refused before anything is changed. A payment that waits behind a held migration
waits no longer than the hold, which ends within the switchover's deadline.
