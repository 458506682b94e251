# Unknown is never "no": the commit, the client and the primary's pulse

These are the places where a failed look-up, a timeout, a silence or a zero lets the work go on. The reading covered `extension/src/commit` (not `own_tables.c`, `preloads.c` or `ticket.c`), the keeper, the marker, the hand-back,
the Go client, the recipe for PgBouncer and the watch of the leases.

| Place | What is unknown | What happens |
|---|---|---|
| `before_commit` | What an xid was for | It is fenced. A temporary table no longer explains it for a sequence (T1004) or a worker's own rows (T2105). |
| `tm_finding_before_commit` | Whether a server that is not the primary has secured rows | It waits for a sync point, or refuses (T502). |
| `await_replica` in `finding.c` | Whether the replica has an earlier life's commits | It waits for the first durable ceiling, or refuses (T512). |
| `goal_of_finding` | Which commit was found | The newest counts (T506). |
| `note_family` | A name that no longer resolves | It counts as a foreign table. |
| `tm_secured_through` | A watermark of 0, or of another reign | Nothing is released. |
| `why_give_up` | A timeout or an interrupt | The connection is closed. |
| `tm_withhold` | A process with no socket | A worker waits itself (T2106). |
| `tm_agent_has_committed` | No row, or no table | The client gets 42704, whose hint says not to run the transaction again. |
| `absent.c` | A part on a server without the library | It is left to an agent (T2501). |
| `tm_prepared_floor` | Whether a recovered part holds marks | It does. |
| `tm_hand_back` | Its lock does not come in time | Nothing is handed back, so the successor waits out the lease. |
| `renew_ceiling` | A commit that may not be durable | The ceiling does not rise. |
| `rollBackAndAsk` | The question about the fence fails | The work's error is no answer (T511). |
| `sendToEnd` | No receipt, or a bad one | The outcome is `Unknown`. |
| `awaitOwner` | A shard's node is silent | The others are asked (T2101). |
| `settle` | One of two claimants is silent | Its claim lapses only for a newer one. |
| `RequireStillLost` | Half a lease of silence | It waits for the whole (T1002). |
| `Store.Renewals` | When the last renewal was | It gives no time (T201). |
| `probeWard` | A backup's statement does not return | It asks on another connection (T108). |
| `noteKeys` | An agent's keys | It objects (T1015). |
| `recordsHoldup` | Whether a dead server's lapse is over | It names the server (T202). |
| The recipe's `outdated` | Why a connection is to be closed | Only a changed server counts (T1203). |

## Left as they are

- The recipe's `pause` takes "already paused" for success, though the earlier pause may still wait for a transaction. That transaction then gets 25006. Nothing is lost.
- A retry that ends in the client's `ROLLBACK` does not wait for the commit that it has seen. Nor does a plain `SELECT`. The application's own error waits only under `max_loss` (T8001).
- A primary that renews again between `RequireStillLost` and the first fence is not noticed. It had been fenced for a whole lease by then.
- `unfence` gives two consents at once: that nobody has promoted the standby, and to a disk that nobody vouches for. It says both before it asks.
