# Each server says whether it has written

## The problem

`postgres_fdw` commits on each connection separately, so since T4711 a transaction that it would split within the deployment is refused. The check inferred who had written: on its own node from locks and from a list of dropped tables,
and on the other from the statements that were sent and from `pg_locks`. That gave T9902 and T9903, then [T9971](bugs/T9971-ddl-beside-a-foreign-write.md), [R102](bugs/R102-a-home-that-writes-through-postgres-fdw.md)
and [L5](bugs/L5-a-foreign-write-and-a-refresh-were-refused.md). A foreign view that writes was not seen at all.

## The rule

A transaction writes to the deployment in one place. One function says whether it has done so on a server: it has a pending decision, has logged a schema change that was not rolled back, or has an xid and a writer's lock on a replicated table.
The setting `tidemark.has_written` shows that, or the same answer from any of the server's own connections. Before the wrapper commits, the origin reads it on every connection that the transaction has used, whether to read or to write.

The list of dropped tables, its two hooks, the question to `pg_locks` and the search for pruned partitions are gone. The file is no shorter, since it now answers the question as well as asking it.

## Options

| Option | Result |
|---|---|
| Add the decision and the schema change to the old count | An earlier trial did the second, and its script held. It leaves views that write, and adds two cases. |
| Refuse every write through the wrapper to the deployment | The plainest, but a write to one other node alone is whole, and the manual allows it. The origin would still have to ask whose server it is, and would still miss a view. |
| Refuse on the other node, by the session's name | It also refuses servers outside the fleet, as T4711 found. |
| Ask only whether the other server has an xid | A row lock or an unlogged table gives one, and a write that is passed on to a third node gives none. It is the fallback for a server that still runs the former library. |
| Ask after every statement, so that no `DROP` can come between | It would about double the round trips of every foreign read. Not built. |
| A function in place of the setting | It would be missing until the catalog is updated. |

## The cost

- A transaction that writes on its node and only reads a foreign table now asks too. So does one that reads over several connections, for all but the last. Each question is a cursor, which is three round trips, and a server with Tidemark gets two. These are counted from the code.
- Every statement's range table is searched for a foreign table as it starts.
- On PostgreSQL 15, reading `pg_settings` computes hidden settings too. In a transaction that has used foreign tables it therefore asks their servers.

## What is left

- Rows are still known by a writer's lock. That errs only towards a refusal: `LOCK TABLE` counts, and on the other server so does a write that found no row.
- The question needs a foreign table and its mapping, so it is also asked before each `DROP`. A connection that cannot be asked, and has given no answer, counts as written.
- `dblink`, other wrappers, and a write that returns to the deployment by way of a stranger's server are not seen. Nor is the scan that `ANALYZE` makes of a foreign view.
- During a rolling upgrade, a node with the former library checks its own transactions in the former way.

The tests are in `extension/tests/commit_effects_test.go`. The two new ones were run on the former library, where they failed.
