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

### On 20 million rows, and in memory

The last code, with the labs in `/dev/shm`. **Four labs shared the 32 cores**, which were 77 to 88% busy from the 5 million's change to `numeric` on, and so for most of the 20 million. One run each, with no violation.

| | 5 million: stock | Time; age; secured age | 20 million: stock | Time; age; secured age |
|---|---|---|---|---|
| `COPY` | 12.6 | 13.5; 0.4; 0.4 | 46.5 | 58.4; 0.7; 0.5 |
| `UPDATE` | 29.4 | 35.4; 0.3; 0.3 | | The run's time ended before its report |
| `CREATE INDEX` | 3.1 | 4.7; 0.6; 0.4 | 11.1 | 11.6; 0.2; 0.2 |
| To `bigint` | 9.9 | 8.6; 3.2; 0.3 | 25.8 | 28.4; **18.0**; 0.4 |
| To `numeric` | 7.5 | 11.0; **12.1**; **3.8** | 40.3 | 44.8; 22.7; **8.5** |
| `DELETE` | 3.4 | **15.1**; **2.6**; 0.5 | 13.7 | **45.4**; 0.6; 0.5 |

The figures in bold miss their goals. In memory the index build meets its own, so on the shared disk that was probably the bound: both sides write a page image for each page that the update had left.

## The rewrites

The primary does not wait, so age is whatever the standby has left at the commit. By reading, and not by a profile of these runs:

- **To `bigint`:** the shadow is hashed only once it is filled. That is about 76 s of CPU for 20 million rows, on at most eight cores, beside an index build that is shorter. Hashing the rows as they are stored would hide it, and so would comparing fewer of the checksum's lanes.
- **To `numeric`:** all rows are logged at the statement's end, with no pacing, since that would prolong the lock. Decoding and shipping them is the secured age, and the lanes hash them a second time. Comparing the shadow by its tag would halve the hashing.
  Logging the rows before the primary builds the indexes would hide the shipping, but the schema change must precede them in the log.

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

**Beside payments, in the runs above, the goal was missed.** The 18,000 tables took 218 s. For the first 200 s the highest age in each 10 s was 1.5 to 2.0 s, and once 2.3. In the last 20 s, when the cores were 88% busy, it rose to 11.9 s.
The cause was not shown. By reading there are two: a session may sleep only four times as long as it works, and not at all once the twin has sealed nothing for 2 s. After either, the lag only grows. A twin that reported progress within a batch would lift the second.

Still growing with the tables, and off the path of a sync point or small: each archive segment begins with a full summary, and the digest of the ids is computed anew for each such batch.

## Known issues that were looked at, and left

| Id | Why |
|---|---|
| T901 | A replica keeps every exclusive lock of the log until the transaction ends, and no hook keeps one out of the log. So only the primary can help, by refusing migrations while the twin's next batch is too large. That needs the twin to report the locks in its spool, and trades the standby's progress for the primary's migrations. |
| N45c | To refuse beforehand, the primary must know the rights of its twin's local roles. Nothing carries those today. |
| B800, B801, N55b | Their entries' options still stand, and none is a bound or a refusal. |
