# K216, K219: a failover gave up sync points unasked, or never opened, for lack of their markers

State: mended. Harm: no restore. Mechanism: sync points not yet archived.

**Found by** an independent test that a model ran. K216 is what [B600](B600-a-salvage-passed-over-markers.md) had left.

**How it showed.** The archive was away for a minute. Then the primary's region was lost, and the standby's only node lost its disk. The failover needed no flag and exited with 0, and 604 published sync points could
never be restored (K216). If it had nothing to catch up on, the node never opened (K219).

**Cause.** The second spool had the rows, but a sync point is made again only with its marker. etcd keeps 2,000 markers beyond those that every node has stored, so the older ones were on the lost disk alone.
While a failover was catching up, `missedPoints` passed over what it could not read. After the swap it waited for the lost region, with no way to consent.

**Fix.** Every process whose second spools wait for the archive [keeps the markers of the same span](../markers-beside-the-second-spool.md). A failover's plan reads the markers that each refill will need, and objects with `markers_unread`.
A node passes over markers that a silent process may have only if the handoff's record has `--accept-unarchived`. That consent can now be added while the failover is catching up, too.

**A wrong guess.** The first version failed one run in five. If the failover began in the middle of the salvage, an ordinary session sealed the missed sync points. That had always left it to the other nodes' tables to supply their markers later,
so the archive never got them. Such a session now stores those that etcd has dropped.

**Cost.** About 20 MB an hour on the leader and on its partner, while the archive is behind. A failover that used to lose sync points in silence now waits for an operator, also an automatic one.

**Tests.** `TestAFailoverKeepsTheSyncPointsWhoseMarkersOnlyAPartnerHas`, `TestAFailoverAsksBeforeItPassesOverMarkersThatItCannotRead` and the end of `TestANodeThatCatchesUpFindsTheSyncPointsThatEtcdHasTrimmed` failed without the fix.
`TestMarkersAreKeptForAsLongAsTheirFrames` tests the files.
