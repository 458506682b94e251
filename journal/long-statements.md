# What bounds long statements

2027-01-10

The goals, beside payments, on 5 and on 20 million rows: an age of 1 s in a bulk statement or a plain index build, which may take three times stock's time; half of stock's time as the age of a rewrite from `int` to `bigint`, and all of it for another;
and 2 s while 18,000 tables are created. [Pacing](pacing.md) had left the delete, the rewrites and the tables.

## Figures

`tidemark-lab bench --size small --workload week --long copy,update,plain-index,to-bigint,to-numeric,delete --rows 5000000`, on 32 quiet cores, with both regions and the archive on one disk. **Each column is one run**, with no violation. Seconds.

| | Stock | Before: time; age; secured age | After |
|---|---|---|---|
| `COPY` | 9.6 | 11.5; 0.5; 0.4 | 12.5; 0.4; 0.4 |
| `UPDATE` | 25.1 | 31.7; 0.5; 0.5 | 29.0; 0.4; 0.4 |
| `CREATE INDEX` | 2.8 | 7.8; 1.0; 0.6 | 10.9; 1.3; 1.0 |
| To `bigint` | 8.8 | 13.7; 9.1; 3.2 | 11.2; 3.2; 1.3 |
| To `numeric` | 5.6 | 11.3; 21.8; 1.7 | 11.0; 4.2; 1.8 |
| `DELETE` | 2.5 | 9.5; not known; 0.5 | 8.9; 1.4; 1.4 |

The second run had another machine, whose cores waited for the disk up to 26% of the time from the index on. Nothing about the index build was changed between the two.

**A wrong figure.** The first run gave 21.6 s for the delete. That was the rewrite's backlog: the benchmark began the next chore at the first sync point that had the last one, however old that was. It now waits for a second.

## The delete

CPU time for each row, from a profile on busy cores: the primary's backend 0.9 µs, the decoder 1.5, the standby's backends 5.5, and their goroutines 4.4, of which hashing is 3.8. A lane stores its commits and then applies while it hashes, so four lanes gave
about 1.8 µs a row, and were the bound. A large transaction now takes eight where connections are free. That was not measured apart from the disk.

**What bounds it now** is the decoder, which is one process, and was at 98% of a core for 6 s. That is 2.4 times stock's time before any wait for the standby. Only 40% of that is Tidemark's encoding; the rest is PostgreSQL reading and queueing the records.
A delete that logged no old rows, and let the standby find them, would lift it. It would need another proof of the checksum.

Not tried: looking for an old row just after the last one found, before asking the index. The search is a third of a lane's time in the server.

## Many tables

Each batch with a schema change stored every definition, and hashed every table's heading again. With 5,800 tables that was 80% of the agent's time for a batch, and it grew with their number. By reading, pacing then stops once a batch takes 2 s, since it takes the standby for stalled.
From format 4 on a partial summary names what its batch defined and dropped, and the roller redoes only those.

On four shared cores, with one node and no payments, the highest age in each 8 s stayed between 1.35 and 1.64 s up to 14,000 tables, at 7.7 ms a table. Before, it was near 9 s at 13,000. The standby's backend needs 3.7 ms of that.
What is left is the control loop: the primary sleeps only once the twin is half a second behind, and a batch of up to 128 changes and its publication follow.

Still growing with the tables, and off the path of a sync point or small: each archive segment begins with a full summary, and the digest of the ids is computed anew for each such batch.

## Known issues that were looked at, and left

| Id | Why |
|---|---|
| T901 | A replica keeps every exclusive lock of the log until the transaction ends, and no hook keeps one out of the log. So only the primary can help, by refusing migrations while the twin's next batch is too large. That needs the twin to report the locks in its spool, and trades the standby's progress for the primary's migrations. |
| N45c | To refuse beforehand, the primary must know the rights of its twin's local roles. Nothing carries those today. |
| B800, B801, N55b | Their entries' options still stand, and none is a bound or a refusal. |
