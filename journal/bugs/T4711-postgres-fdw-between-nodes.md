# T4711: a write to another node through postgres_fdw is in a sync point by halves

2027-01-09. Open.

**Who found it.** A model's independent test of the clients suspected it.

**How it showed.** Each of 300 transactions inserted a row on its own node, and one on another through a foreign table. 64 of 176 sync points had more rows on one node than on the other.

**The cause.** The wrapper commits on the other server first, and the two commits get their own timestamps. The primary's readers see the same halves, and so would a crash without Tidemark.

**What was considered.** No fix was tried in code.
- The other node could refuse writes from sessions named `postgres_fdw`. That also refuses every server outside the fleet, which works today.
- The first node could refuse a foreign server that is in the fleet. It knows no addresses, and a pooler or another host name would hide one.
- The wrapper has no two-phase commit, so it cannot take part in Tidemark's.

**The test** is its script in `test/known-bugs`.
