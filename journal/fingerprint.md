# Proving a schema by its catalog

10 January 2027

## The problem

A schema travels as `pg_dump`'s text, and was checked with `pg_dump`'s text. An object that prints as SQL which means something else prints alike on both twins.
Five reports say that `verify --schemas` passed on a wrong copy (T3001, T4602, T5102, T5104, T9942). A restore checked only rows and the names of tables and columns.
Each fix added an amendment to the dump, fourteen in all, and most left a rarer form of their bug (T9501, T9502).

## The options

| Option | Verdict |
|---|---|
| Two more amendments | Both were sketched in their reports, and both edit stored trees. The next form would again be silent. Not built. |
| Physical copies | They need the data directory, overwrite a standby's own roles and schemas, and cannot restore one shard or into another version. Not built. |
| A digest in each sync point | A false alarm would stop the fleet. Not built. |
| **A digest of each object from the catalog's rows, compared after each load and by `verify`** | Chosen. It makes a wrong object loud, and does not prevent it. |

[The earlier entry](comparing-schemas.md) turned queries on the catalogs down because a forgotten kind of object is silently equal. Now `internal/schema/catalogs.go` names every column of every catalog,
as compared or with a reason, and a test on 15 and 18 fails for one that it lacks. The comparison of the dumps' text stays, for constants, comments, secrets and extensions' members.

First the dump and the loader moved from `internal/initcopy` to `internal/schema`, which took the former from 6,500 lines to 2,300.

## The choices within it

- **Names come from the rows, not from `pg_identify_object`.** That function reads today's catalog and not the snapshot's, and its spelling is PostgreSQL's to change. Archives keep digests for years.
  For the same reason a fingerprint has the number of its rules, and a test pins the digests of a small schema.
- **A tree counts as the set of what it is bound to:** functions, operators, casts, relations and columns, and the names of fields. Its shape changes when it is read back (nested `AND`s, casts of arrays), and a constant can hold OIDs.
  So two calls that change places within one expression, or a wrong constant, are not seen after a load. No dump is known to do either.
- **`pg_depend` is left out,** apart from a sequence's owner. From PostgreSQL's release notes, minor releases add rows to it, so an old primary would differ from its new copy.
- **What changes no answer is left out:** comments, statistics targets, storage, costs, commutators. A restore should not stop for a comment that `pg_dump` omits.
- **Extensions' members are left out.** A restore years later may have only a newer package. `init` and `verify` compare them by their text.
- **No secret is hashed.** An auditor reads the archive and could test guesses, and a restore may lack the secrets.
- **Each object has two digests.** One is of what all major versions store alike, and includes the names of fields, since those go wrong between versions. The other has privileges and bindings.
- **The comparison is the load's last stored step.** We first meant to call it from the restore. But a restore that is resumed may have replayed migrations or dropped other shards by then, and would need a record
  of having compared. A step is struck off when it passes, and is that record.

A copy or a refill records what differs in `tidemark.scans` and goes on. A switchover then compares again and objects. A failover cannot compare, and objects by the record (`misbuilt`). That costs availability:
an automatic failover waits for an operator until the object is mended and verified. Other differences still stop no failover, since somebody made those by hand. If `verify` finds that the object's text differs too, it records it as one of those.
A restore stops with `schema_differs`, and goes on with `--accept-schema-differences`, since its rows may matter more.

An independent test then found three holes in that. A node that was silent during the plan, or is refilled during the failover, opened unasked (B611): each node now looks again before it opens, as for outdated indexes,
and stays closed until the failover is given `--accept-schema-differences`. An object that a dump leaves out counted as a difference by hand. And 50 other differences could push a misbuilt object off the recorded list.

## False alarms

All of this ran before anything that refuses was merged. "Loaded" means dumped, installed by the real loader and compared.

| Trial | Result |
|---|---|
| Every copy in the tests of `internal/initcopy`, on 15 | 2 false alarms, below. Each of those copies now asserts that nothing is named. |
| The database that PostgreSQL's regression tests leave, loaded on 15.20 (1,416 objects) and on 18.6 (1,583) | None. Six tests were left out of the schedule, and 10 and 12 of the rest gave other output than expected, with the extension loaded. |
| That database from 15 into 18 | Only the objects that could not be created there: 15's C functions, what needs them, and two tables whose syntax 18 refuses |
| 50 seeds of `lab/migrate` with 1,000 statements each, loaded on 15 and on 18 | None |
| About 20 lab tests of restores, migrations and `verify`, on 15 | None |
| 85 objects written to provoke it, on 15, on 18, and from 15 into 18 | 2 false alarms, and 2 true ones |

The false alarms, all mended: the case of a name in a function's `search_path`; the casts of the `NULL`s with which a `ROW()` is padded when its type has grown; the `DEFAULT NULL` that a dump gives a child's column;
and the identity that a partition has from 17 on. The true ones are [B500](bugs/B500-a-childs-column-loses-its-domains-default.md), and a grouped whole row of a join whose fields get other names on 18.

After the merge, about 20 more lab tests passed, among them a rolling upgrade and those with PostGIS, pgaudit and other tools.

We lost six minutes to the regression tests of the branches' tips, one of which loops for ever on the older servers. The tags of the servers' own releases work.

## That it finds what it should

`TestALoadNamesWhatADumpWithoutItsNotesGetsWrong` takes the notes out of a dump, which undoes the fixes of Q40, T3001, T4602, T5104 and T9942. The load names exactly those five objects.
A copy and a restore share that step. The fixes' code was not reverted one by one. One lab test follows T9502's view through the status, both handoffs, `verify` and a restore.

## The cost

10,000 tables of eight columns, each with two indexes, a sequence and a grant, are 40,101 objects. Their fingerprint took 2.6, 2.7 and 2.7 s on 15, on four shared cores, and has 1.7 MB. For 100 such tables it took 0.08 to 0.14 s.
For the regression database it adds 16% to the dump. Each dump, each load and each round of `verify --schemas` takes one. It locks no table, but a copy keeps migrations waiting for that much longer.

## What is left

- A dump from before format 4 has no fingerprint. `verify --schemas` finds what an earlier copy got wrong, but nothing proves an old base snapshot.
- A restore compares the dump before it replays later migrations. So it also stops for an object that one of those replaces, until the next base snapshot. A refill records such an object, until the next `verify --schemas` or background scan.
- A base snapshot that is dumped from a standby has that standby's fingerprint, and cannot show that the standby was wrong. [One whose load has named an object is not dumped](bugs/B610-a-misbuilt-object-reached-the-archive.md).
- Across major versions, what an expression calls is not compared. The restore says so.
- A rejoin that reloads only some schemas from the archive does not compare them. The next background scan or `verify --schemas` does.
- 16 and 17 were not tried.
