# Unknown is never "no": reads, sequences and the plan of a handoff

2027-01-09

We read `extension/src/past` (the reads themselves), `extension/src/gate` and `internal/history/headroom` for places where something unknown lets the work go on. The rest of `internal/history`, `handoff` and `promote`
was searched for errors that are dropped or turned into a zero, and the hits below were read.

| Place | What is unknown | What became of it |
|---|---|---|
| `tm_read_whole_history` | History is empty. | Refuses if a copy has emptied it (T204). |
| `whole.c`, `settled_in` | No read has been noted. | Reads are noted on either side (T203). |
| `whole.c`, on a primary | The snapshot's origin | Looked up (T1013). One that sees no reign is from before `init`, which replaces no table. |
| `tm_young_columns` | No former definition is visible. | Read as they are now (G13). |
| `condition.c` | The reader's rights between D and now | Only leakproof parts run (T804). An error in a part keeps the image. |
| `planner.c` | A table, a right or a column cannot be found. | The call stays as it is, and checks for itself. |
| `tm_batch_of_marker`, `tm_fresh_snapshot` | The marker or batch has not come. | Wait, then refuse. |
| `headroom` | A bound cannot be read, or there are too many values. | The room is a guess, which needs consent (T811, T807). |
| `headroom` | No role may run all of a trial's code. | It runs with no rights, and a failure needs consent (T801). |
| `tidemark.passes` | A trial ran out of memory or locks. | That was taken for the value's refusal. It now fails the trial, which is run again. |
| `Planner.gaps` | The trials did not end, or a migration came between. | Looks again up to three times, and then asks for consent. A silent node looks for itself as it opens. |
| `hasRaisedXids` | A query failed. | Counts as not raised, which is the stricter answer. |
| `checkDecodes` | No slot is free for the check. | Goes on: this only forecasts whether there will be a standby, and no row depends on it. |
| `firstNumber` | A node is silent. | Goes on: if it knows more, it refuses to open. |
| `readHistoryStart`, `askProcess` | A node is silent. | Its agent, etcd and the archive are asked instead. |
| `askLookout`, the renewals in `drive.go` | No answer | Counts as no silence of the primary, so the longer wait applies. |
| `requireFence` | A primary's server is slow. | That is T1012. |
| A fork's summary | The node cannot tell what it held. | Goes on with what the chosen point has. Not examined further. |
