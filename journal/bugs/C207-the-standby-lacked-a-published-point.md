# C207: beside a schema change, the standby's leader was read without a published sync point

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** With no fault, a `COMMENT` on one table made up to 37 of 40 plain reads of another lack a payment of a sync point that had been listed. It lasted for as long as the standby's agent was away.

**The cause.** A batch with a schema change is only prepared by its seal, and is committed after its publication. A leader was held only to the head at which it had joined the barrier, since "no later sync point is published without it".
That is true of its seal, and not of its rows.

**The fix.** `past/late.c`. A statement notes which batch had last been prepared when it came. It is stale until its snapshot shows that batch's end, or has reached the ledger's present head, which it asks for meanwhile.
So the agent of a node's only server now goes on answering questions.

A node that had lost its coordinator just then could not be read until another came. So a session that finds no coordinator now stores the markers of its sealed batches from etcd, and commits the prepared one if that is published (`standby/session/uncoordinated.go`).

| Option | Verdict |
|---|---|
| Only wait for the batch's end | A batch is not published while any other node is down. The whole node could not be read for that long. |
| Only ask etcd | Each such read would take a trip to another site, though the commit is usually nearer. |
| Commit before the publication | History cannot undo a schema change. |

**The cost.** A read that comes between the seal and the commit waits for that, or for etcd. It fails with `40001` if the agent is away then. Other reads ask nobody. [The design](../a-plan-from-after-the-wait.md) has the figures.

**The tests.** `TestAStandbysLeaderIsNotReadWithoutABatchThatIsPublishedAndStillPrepared`, and `TestAPublishedSchemaChangeIsReadThoughTheCoordinatorsAreLost`.
