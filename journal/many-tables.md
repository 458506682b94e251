# Costs that grew faster than the job

2027-01-08. Each was found by a profile of one node on four busy cores, so the figures are rough.

| The job | The cause | What was done | Not chosen |
|---|---|---|---|
| A row after each of many statements | Apply looked for lookup tables by a probe for each member of an extension. | One pass over the members. | |
| Many new tables | The decoder scanned all of `tidemark.tables` for each. | It searches outwards from the page of its last find. | An index, which a decoder that is behind cannot use. |
| | PostgreSQL walks its whole map of files for each invalidation. | The decoder resets its caches about every 500 new tables. | |
| Many idle sequences | Each sample scanned the registry, and pinned two buffers for each sequence. | It compares the LSNs of the catalogs' pages, and glances at each sequence's buffer without a pin. | Hearing of a move: `nextval` has no hook, and logs only every 32nd. Trusting that a page which is in no buffer has not moved: it can be loaded, changed and evicted between two samples. |
| `extract(year FROM t)` in an index's function | The word `FROM` made apply store that table row by row. | The body is read with PostgreSQL's scanner. | A pattern, which a parenthesis in a string would mislead. |
| A table with no key and several indexes | Apply used the widest alone, and scanned for a NULL. | The indexes take turns, and the last winner goes first. Hash and partial ones count. | Statistics, which a new table lacks, and which say nothing of one row. |
| A read at D by a key that is no integer | Every changed row was kept in memory. | History is tested against the query's own conditions. | Spilling to disk, which bounds memory but sorts all of history for one row. |

The first draft of that test was wrong in two ways. A condition that NULLs can pass must not be used beside an outer join, and a column that is younger than the sync point shows as NULL.

**What is missed.** Creating 18,000 tables with a serial key, and a row in each, still takes age to 19.5 s, after 29.5 s without the changes to the decoder and the samples. The standby needs about as long for
such a statement as the primary does, and each batch with a schema change also writes a summary of all tables.
