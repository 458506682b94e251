# N43b: a failover promotes indexes that another version of a collation has sorted, and does not ask

2027-01-05. This bug is open.

**How it shows.** Both twins get a new version of a collation, and only the primary's indexes are built again. A failover then exits with 0, and the new primary finds 33 of 1,000 rows by their
primary key. Only PostgreSQL's own warning shows it. The script plays the upgrade by changing the collation's rules and version in the catalog. The way forward is `REINDEX` on the new primary.

**The cause.** The check of [N43](N43-an-upgrade-under-the-standbys-indexes.md) runs only before a switchover.

**No fix has been tried yet.** A failover's plan could run the same query on each node that answers, and refuse without `--accept-damage`.
