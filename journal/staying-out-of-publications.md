# Staying out of publications

4 January 2027.

Change-capture tools create a publication `FOR ALL TABLES`, which takes in ours. That [hung the primary](never-hanging-the-primary.md).
A replica identity on `clock_ceiling` would have ended the hang, and left the rest: a subscriber needs a table for each one that is listed, and
is sent its rows, among them the node's secret. PostgreSQL 15 cannot exclude a table. We read `is_publishable_class` for a way out.
Only the last option was built.

| Option | Why, or why not |
|---|---|
| Unlogged tables | They would not reach the replica. |
| OIDs below 16384, as `information_schema` has | It is exactly PostgreSQL's own exemption. But `pg_upgrade` moves the files only of tables above that, so ours would be empty afterwards. |
| Turn the statement into a list of schemas | It misses later schemas, and publications from before `init`. |
| `REPLICA IDENTITY FULL` on every keyless table | Pruning `history` would write all of it to the WAL again. Subscribers would still break. |
| **An exemption in each of the three places that decide** | Chosen. |

1. The decoder passes over a relation whose `pg_class.relrewrite` is set, before any plugin sees it. Nothing else in the backend acts on that
   column. We set it on our tables and their TOAST tables. It survives `VACUUM FULL`, and an agent sets it again after `pg_upgrade`.
2. A planner hook adds a condition to scans of `pg_get_publication_tables()`, which is what `pg_publication_tables` is made of.
3. Before a statement changes one of our tables, we note in the relation cache that it is in no publication.

These rest on internals, so `TestAPublicationOfAllTablesLeavesOursOut` checks each with a real subscriber and with `test_decoding`.
Only PostgreSQL 15 has run it.

**What is left.** The decoder does not look at `relrewrite` for a `TRUNCATE`. We truncate our tables only when a standby node is copied
again, and a subscriber to that server would then stop. A plugin that asks for `receive_rewrites` is sent our rows.
