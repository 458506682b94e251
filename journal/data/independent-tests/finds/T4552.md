# T4552 On PostgreSQL 18, a published table with a generated column refuses updates
- **Promise:** L10, L17; extension/src/tables/publications.c ("the table's writes never are" refused). Not in the manual.
- **Harm:** errors, no wrong data. (a) An upsert into a partitioned table fails by chance with 42P10, "Replica identity must not contain unpublished generated columns", which no client retries. (b) If the table is fed by a subscription, its first update stops that subscription for good.
- **Takes:** plain use on 18, no fault: `CREATE PUBLICATION ... FOR ALL TABLES` and a stored generated column. For (a) also an ANALYZE of a partition (so autovacuum) during the statement.
- **Cause:** Tidemark forces REPLICA IDENTITY FULL, and `excuse_generated_columns` patches `rd_pubdesc` in the relation cache once, in ExecutorCheckPerms. Tuple routing checks a partition later, after an invalidation has wiped the patch. An apply worker never passes that hook.
- **Rule:** the excuse must outlive an invalidation (check the partitions in the hook's own way, or patch again at each rebuild), and cover workers; or refuse such a publication, as for column lists.
- **Repeats:** (a) 2 of 2 by script, 0 of 1 without ANALYZE; also 1 of 500 ordinary upserts beside ANALYZE, and 0 of 500 without. (b) 2 of 2, 0 of 1 without the publication.
