# T2210: repair reports damage that it has mended

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the operator's tools. The cause is from reading the code.

Promises: A5, L9. Harm: `repair` fails with false advice, `status` says DIVERGED and a switchover is refused, until the next `verify --deep`. One ordinary fault.

Trigger: a bad byte in a partition key on the standby, and `repair`.

Cause: internal/audit/verify/repair.go:66 leaves the finding `partitions` from before the mend as remaining, and background.go:169, `forgive`, keeps it.

**The test** is `test/known-bugs/T2210-repair-reports-damage-that-it-has-mended`.
