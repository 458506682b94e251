# T2502: max_loss = 0 is acknowledged from one standby disk

2027-01-09. Open. Found by a model's review of the journal, which had [admitted it](../commits-that-cannot-be-lost.md).

**How it shows.** A standby node has no replica, and no archive, no base snapshot yet, or a full second spool. Commits with `max_loss = 0` are acknowledged. If that node's disk and the primary's region are then both lost,
so are they. That failover needs `--accept-loss`.

**The cause.** Replies are released by the secured watermark. Such a node's own disk counts towards it (`whyAlone`), and so does every published sync point.

**The fix that is left to try.** It has been designed, and not built.

1. Each node also reports what a second machine holds: `min(own.Durable, max(elsewhere, seconds.Secured()))` in `Receiver.secured`, without `own.Final`.
2. The coordinator stores the least of those under a key of its own. It must do so also while sync points carry the watermark, and at every report while clients wait.
3. Once the format is raised, the `Teller` passes on the lower of the two. `TellOfSwitchover` stays, since both regions have those commits.

Removing `whyAlone` is not enough, because sync points would still release replies. A flag that stops the `Teller` is not either, because it can reach etcd after the sync point that it should have held.

**What it will cost.** TM001 for about 3 s after each switchover, which the recipe for PgBouncer promises not to show, so the first commits must wait longer. TM001 until a node's first base snapshot, which takes hours after a copy.
TM001 always with neither an archive nor a replica. Every scenario that uses the setting has to be run again.

**The test** is `test/known-bugs/T2502-max-loss-rests-on-one-disk`.
