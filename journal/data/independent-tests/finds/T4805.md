# T4805 A refused index build through dblink leaves an invalid index (new in 9edf6819; small)
- **Promise:** K208's report, with 0A000 "nothing is written on either side".
- **Harm:** `CREATE INDEX CONCURRENTLY`, sent to another node from a `DO` block, gets 0A000 after its first commits, and an invalid index stays. `VACUUM FULL` is refused too, at its commit, though it changes no row.
- **Cause:** `tm_dblink_on_transaction` judges each commit of the statement by itself. The refusal is new code; I did not run this on the older build.
- **Counts:** broken 2 of 2 (one in a probe). `CONTROL=1` (from a plain SELECT) held 1 of 1.
