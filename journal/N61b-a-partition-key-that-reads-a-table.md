# N61b: a partition key that looks up a constant defeats a copy and a restore

2027-01-05. This bug is open.

**How it shows.** A table is partitioned by `id / bucket_size()`, and that function is declared immutable but reads its answer from a table. A copy of the node does not end, and a restore
fails. The error names the table. The way forward is to give the function on the primary a body that reads no table; that helps the copy, and restores from a later base snapshot.

**The cause.** PostgreSQL calls the function when it creates the partitioned table, which is before any table has rows.

**What was tried.** [N61](N61-code-that-runs-with-no-row.md) takes NULL for such an answer. Here that makes the whole key a constant, which PostgreSQL refuses. Any other stand-in would stay in
the session's cached copy of the key. We then built a refusal on the primary, which went by the words of the function's body. It also refused a key whose function does
no harm on empty tables, as in `TestGateConfinesCodeOnEveryPath`, and could not see a function that is replaced later. So it was taken out again.
