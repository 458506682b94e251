# Scans under short snapshots

2027-01-08

## The problem

A verification read each large table under one snapshot and one lock, and slept inside them to keep to 8 MiB a second. A base snapshot held one for a whole node. On a table of 17 GB that is over half an hour.
PostgreSQL cannot prune a hot row's old versions meanwhile: `pgbench` fell from 7,000 to 3,950 transactions a second (N56). `CREATE INDEX CONCURRENTLY` waited too. And a scan that gave way to a migration began
its table again (N54).

Sums of rows can be compared only at one moment, and an update moves a row to another page. So the question is how ranges of pages that were read at different times can be made to add up.

## The options

| | Tables with no key | Omitted values | Scratch | Why not |
|---|---|---|---|---|
| Ranges of keys | No | Right | None | Under random keys they touch 33 times the pages, and they trust the index. |
| Fingerprints of the rows seen, joined with the logged changes | Only if they just grow | Fetched again by key | 12 bytes a row, and all changes | [Built once](the-work-on-large-tables.md), in 1,550 lines. It decodes the whole log for as long as it scans, and starts again after each undo on the standby. |
| The page of each change, in the log and in history | Yes | Need whole images | None | Commits and apply would pay for it every day. |
| **Renew the snapshot, and look again at the pages that were written** | Yes | Right | None | Chosen |

We set out to port the second. But a row that has just been deleted is still on its page for as long as the old snapshot is held. So with two snapshots at once, the heap itself says what has changed, in whole rows,
and nothing needs to know who changed them: a payment, apply, an undo, a mend or a transaction that is applied early. The WAL's block references say which pages to look at, without decoding anything.

- A transaction may have written a page before the scan began. So each piece also notes the running transactions that its rows name.
- A page is looked at only once its writer has ended. A bulk update that runs for minutes costs one look.
- `CREATE INDEX CONCURRENTLY` waits for a transaction and not for its snapshot. So two connections take turns, and one exports the next snapshot to the other.
- The primary chooses its sync point when it has read the tables, so it decodes only the last moments of its log.
- The standby's published history is the same under any snapshot. It is read afterwards, a little at a time.

## What it gains

The case of N56 holds. `scripts/scan-cost` measures `pgbench` beside the scans, but has not been run on this design: the machine was too loaded.

## What is left

- **A restart costs the tables that were being read.** With no snapshot held, the rows that have left are pruned. Only finished tables are kept.
- **A renewal needs the table's lock.** If a migration holds that for long, and rows changed just before, the snapshot grows as old as the migration's own transaction id. After the commit of a bulk change it takes as long as reading that change.
- A rewrite starts the table again, and so does a statement that alters every image (N54). A base snapshot, and the search for the rows that differ, also start again after `DROP COLUMN`.
- One table of a base snapshot is now read by one worker, where `agent.copy_workers` shared it.
- `verify` without `--deep` reads a table of over 16 MiB as its rows less their history, and no longer through the code of `tidemark.at`.
- The copy of a node still holds one snapshot.

## An independent review

Nothing broke.

- On one server, 132 scans each counted just what their last snapshot saw. Beside them ran prepared transactions, overflowing subtransactions, shared row locks, `COPY`, `MERGE`, `ON CONFLICT`, `VACUUM FREEZE` and switches of the WAL.
  One more was interrupted by a rewrite, as it should be.
- In a lab, `verify` ran with and without `--deep` for 150 s, through updates, `TRUNCATE`, `VACUUM FULL`, columns added and dropped, a new key, a renamed enum label and restarts. It reported no mismatch, and no table was in quarantine at the end.
  Two runs ended with `unreachable`, when the standby's agent or server was killed.
