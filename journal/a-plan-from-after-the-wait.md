# A read's plan dates from after its wait

It mends [C200](bugs/C200-a-replica-answered-by-its-old-catalog.md), [C207](bugs/C207-the-standby-lacked-a-published-point.md), [C208](bugs/C208-the-leaders-list-was-behind.md) and [K202](bugs/K202-a-published-table-did-not-exist.md).
[Permits](permits-for-reads.md) stay as they were.

## The problem

A read on a replica or on the standby waited as the executor started, and only its snapshot was moved on. Its names had been looked up before. And what a standby's leader had to reach was inferred from its place in the barrier.
Three separate tests met this at once, with no fault.

## The rule

A statement is current only if its catalog, its plan, its snapshot and its reign all date from after its wait. `past/plain.c` has the steps, and one table in `past/current.c` says what each kind of server needs. `whole.c`, which had 1,002 lines, is split by its jobs.

**The first plan was to wait before names are looked up, and PostgreSQL has no hook there.** `post_parse_analyze_hook` comes after, and does not see a prepared statement again. So the wait stays where it was, and what came before it is checked:

| What came before the wait | If a schema change has arrived since |
|---|---|
| The client's query was planned | It is parsed and planned again from its text. `40001` if the result would have other columns. |
| `DECLARE`, `EXPLAIN`, `CALL` or `CREATE TABLE AS` was parsed | The same. |
| Nothing, for `EXECUTE`, `COPY` and `DO` | They do wait first. |
| A function began | Its caller has waited for it, for up to a second. If that failed, or its query must wait for a whole batch, `40001`. |
| The statement failed | The error's callback waits, and gives `40001`. |

## The options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| `40001` whenever any invalidation has arrived | `ANALYZE` and temporary tables send those too, so plain use would get errors. A schema change now sends one of our own. |
| `40001` whenever that one has arrived | Each migration would fail every read that waits for it, on any table. |
| Compare what the plan depends on, as the plan cache does | That misses a new table or function that hides an old one, and needs a list of catalogs. A new plan is right by construction. |
| A shared counter of schema changes | A replica would need a hook in replay, and nothing tells a backend where in the count its statement began. An invalidation arrives in order with the others. |
| Wait in `post_parse_analyze_hook` too | `Parse` and `Bind` would each ask for the time. |

## Wrong guesses

- At first every cached plan was thrown away at each schema change. That changed what old prepared statements mean, and a test of `tidemark.at` noticed. Now that happens only in a session that has parsed something since its last wait.
- The scenarios' readers (`lab/check/versions.go`) at first demanded that rows, function, schema and partitions show one version. The primary's own leader failed that at once: PostgreSQL lets a migration commit between a plan and its snapshot. They now demand that none is older than what was due.
- With C207 mended, a node whose coordinator was lost at the wrong moment refused all reads for as long as that lasted. It now takes the publication from etcd.

## The cost

One client reads one row, with `clock_freezes = never`, a replica on each side and 80 ms between the regions. The cells are the median time of a prepared statement and the backend's CPU for each, in µs.
Before is 125c9912. **The four cores were shared with tests, and the machine's load was over 100,** so the same cell varies by a third.

| Server | Before | After |
|---|---|---|
| The primary's leader | 68, and 31 | 97, and 43 |
| Its replica | 68, and 36 | 76, and 32 |
| The standby's leader | 69, and 34 | 65, and 30 |
| Its replica | 84, and 42 | 80, and 44 |

No read asks anybody that it did not ask before, but for these:

- On a standby's leader, one that comes between the seal and the commit of a schema change, and one of `tidemark.sync_points` that comes between a seal and its marker.
- On a replica or the standby, a statement that calls an application's function and reads no table, and one that fails for a name.

The agent of a node's only server keeps one more connection.

## What is left

- `Parse` alone does not wait. A statement that is prepared on a replica just before replay adds a column keeps its former result, and later fails with `0A000`, as one prepared a moment earlier does on any PostgreSQL.
- A query of the catalogs waits for nobody, as before.
- While a leader still runs the library of 0.4.0, its replicas get no sign of its schema changes.
