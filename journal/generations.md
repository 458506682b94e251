# Truncating, dropping and widening a large table

## The problem

A statement that removed or altered a table's rows logged each of them under the table's lock. So `TRUNCATE`, `DROP TABLE` and `ADD COLUMN` with a
default cost time by the table's size, and a `TRUNCATE` on a nearly full disk crashed the primary.

## What we chose

**A new id.** Sums, folding, history and the archive all subtract images by table id, so the statement ends the id. The standby keeps the files in a holder until history expires.

| Question | Chosen | Rejected |
|---|---|---|
| A holder's type is dropped, or a label renamed | Its rows go into history first. Sync points wait for that scan. | Refusing those reads, which would narrow P1. Converting every holder in the background, which copies each table for a rare case. |
| A copy meets a `TRUNCATE` | It keeps the ids of its first snapshot. An id that has ended is copied as empty, and the stream brings the rest. | Starting from nothing, as for other schema changes. A periodic `TRUNCATE` would cost every finished table. |
| A failover loses a `TRUNCATE` | The rejoin takes that table from the archive. It scans the node twice. | Keeping the files on the primary too, which would free no room. |

**Birth values.** The standby gets the value as a literal, which the primary has read back under the same settings. An earlier design called a function of ours
in the replayed statement, which needs the application's role to have rights in our schema. If the catalog shows afterwards that the table was rewritten, its id ends and its rows are sent.

## Figures

`TRUNCATE`, `DROP TABLE`, attach, detach and `ADD COLUMN` with a stable default log no rows, and a rewrite logs the table once instead of twice. A table of 200 MB
can now be truncated with 100 MB free. Age has not been measured for these changes alone.

## What went wrong

- A holder's row type kept a lock, so the standby needed more locks than the change had announced. Locks on new relations are now released at once.
- A default that reads a custom setting put that value into the definition, and so into proofs. Such a column now has its rows sent.
- Lanes took NULL and a birth value for equal when they looked for updates of a unique column.

## An independent review

It covered generations, birth values and [dropped values](a-checksum-that-can-lose-a-column.md#dropped-values).

**What held.** With `tidemark.small_table_size` at 0 by default: the random statements and the reads of the past in `extension/tests`, and the switchovers, failovers, copy and
restore of `lab/migrate`, with more added and dropped columns than usual. Also 33 migrations written by hand, of which the primary refused a statement in six.

**What broke.** All three are in the instant `DROP COLUMN`, and are mended.

| After | What happened | Now |
|---|---|---|
| `ADD c text DEFAULT ''`, a change to `uuid` or a renamed label, `DROP c` | The standby parsed the birth value as the new type, and the stream stopped. If it parsed but printed otherwise, as `1.00` does as a `float8`, reads of the past failed. | Unless the birth value reads back, all values are saved at the drop. Fifty random runs of such statements then passed, reading every earlier point at each point. |
| A drop, a row lost on the standby, `repair` | `rows_at` gave NULL for that row's dropped value. The repair rewrites the table first, which saved what the damage had left, so nothing counted as lost. | A repair casts doubt on saved values too, and `rows_at` refuses. |
| A drop, a switchover, `DROP TYPE` of that column's type, a failover back | The undo looked for the type, and the rejoin asked for `--discard-unreported`. | A primary that steps down gives up its notes of dropped values. |

**Damage in files that are set aside.** Reads of the past show it with no error until a scan has found it, just as for a table in use. But only `verify --point` looked there, so a `TRUNCATE` hid it from
`verify --deep` and from the background scan. Both now hash those files, and put the sync points that need damaged ones in quarantine.

**What is left.** That refusal narrows P1 (N55b). The lost value is only in the archive. The table's checksum from before the drop could at least show when nothing was lost.
