# R202: a lost `setval` was in no report

State: mended. Harm: wrong answer. Mechanism: rejoins.

**Found by** an independent test that a model ran.

**How it showed.** With the link cut, a client began a new series of invoice numbers with `setval`. After the failover the new primary went on in the old series, and the rejoin said that no transaction was lost.

**Cause.** The twin gets sequences as samples. The log had nothing that a rejoin could list.

**Fix.** Just before a transaction ends, it logs the last position that it has given each sequence (`tables/logged_setval.c`). The plugin makes a record `Q` of that, which names its own commit.
The agent counts it when it decides how far the slot may move, and leaves it out of the stream. So the twin, the archive, the checksums and the feed are as before, and the slot's overflow keeps it for the report.
Where the extension is not told which sequence is set, as in the arguments of a `CALL`, it logs every sequence that the transaction has used.

| Option | Why not |
|---|---|
| Compare the sequences at the rejoin | Nearly all have moved by `nextval`, and nothing tells a `setval` from that. |
| Log it as a schema change | Each would hold a batch, and a lost one would cost the rejoin a restore. |
| A table of its own | It would need pruning, and would lack the commit's position and a prepared part's timestamp. |

**Cost.** One WAL record for each sequence and transaction. It begins with format 5, since an older library cannot decode the record.

**What is left.** A failover to an earlier point lists the published changes from history, which has only rows and schema changes. It takes sequences past all that was published, so it undoes only a `setval` that went backwards, and does not list that.

**Tests.** `TestACommittedSetvalIsInTheLog` and `TestARejoinListsALostSetval` failed without the fix. `TestASetvalHoldsTheSlotBackAndIsNotSent` tests the agent's part.
