# A report is whole by its records

**The problem.** Each wrong answer of a rejoin was a short report that was called whole: B201, B202, V3200 and [K204](bugs/K204-an-empty-list-was-called-whole.md) among them. A node's row in `tidemark.reigns` had a flag `incomplete`, which was false unless
somebody set it, and each fix added a place that did. Four queries read it by different rules. A node with a new disk, or one that had not begun, looked like one that had lost nothing.

**What was chosen.** A node records the opposite, in `tidemark.listings`: the reigns for which it has accounted. There are two kinds of record.

- With its list, in the same transaction, it stores the reigns since its last promotion and the span of its log that it read. It stores none if the save has any doubt.
- When it enters a reign, it stores those since its last in which it took no writes. With its own disk that takes only that etcd knows of no lease in between. With an emptied disk, etcd must know that there was none.

`listedAll` demands that the records leave out no reign whose commits the report is about. It is the only reader: the agent's acknowledgement, a repeated `rejoin`, `lost-writes` and a retired node's report all ask it.
A path that forgets to record now gives "incomplete".

The flag stays, and can only overrule a record. The scan after a save may find rows that the log did not show, and the flag also keeps other nodes from believing that disk's decisions.

| Option | Why not |
|---|---|
| Demand a finished row of `reigns`, and ask etcd when the report is read | This was the first fix of K204. A rebuild of etcd afterwards turns "it had a lease" into "nothing is known", and the row is still whole by default. |
| Fill the records in from `reigns` during the upgrade | That would take the old default for a fact. |

**The cost.** A handoff has three more small queries and one more commit on each node. That was not measured. A report that was made on a catalog of 4.0 has no records, so it is called incomplete, also when it is read again after the upgrade. Its lines are all there.
After a rebuild of etcd, so is that of a node which has lost its disk and never opened.

**What the records do not do.** Nothing compares the spans of two records, since a node's log is read in one piece from its last promotion. Whether the slot still reaches back far enough is decided in the save, as before.

**Tests.** `TestAReportIsWholeOnlyByRecordsThatLeaveNoReignOut`, and the lab tests of reports, unchanged.

## The leads that were tried with it

| Lead | Verdict |
|---|---|
| A former primary that is refilled in place of its rejoin keeps its subscriptions on | Shown, and mended as [W4200](bugs/W4200-a-refill-left-subscriptions-on.md). |
| A later copy undoes a subscription's rows (what T8103 left) | A new copy of a standby takes its twin's rows, which has all of those. But a failover to a point from before the node stepped down showed it, and is mended as W4200 too. Every agent that runs beside this release disables subscriptions. |
| A lost value keeps `disableSubscriptions` from reading the report | Mended as [W4201](bugs/W4201-a-lost-value-blocked-the-rejoin.md). |
| After a rebuild, `lost-writes` misses a node that was added in a stuck failover (B201) | Mended: after several failovers and a rebuild, a report names every retired node that no sync point covered and no record places. |
| A retired node has no record of where its slot began (B202) | No such node can reach this release, since the upgrade waits for sync points. A missing record now counts as a slot that was made anew all the same. |
| `promotedAt` cannot read the marker before a fork (B600) | Mended: if a second spool leads beyond the fork's point, the node waits for that marker or for consent. `TestASalvageDoesNotEndAtAForksPointBecauseAServerIsSilent` tests it. |
| `describeFork` cannot follow the archive (B600) | Read, and not changed. A silent archive or a missing key is tried again. It gives up only when the archive answers that the fork's point is missing or damaged. To wait then would leave all later sync points without a base snapshot. |
