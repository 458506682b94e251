# T5001: the read guard stays off after an outage

**Open.** No fix has been tried. Found by a model's independent test of the fixes to the standby and to rebuilds. The cause is from reading the code.

Harm: old rows without bound; status says healthy, and neither it nor doctor names follows_ledger. Trigger: etcd is down, the operator clears follows_ledger as sql.md says (which does warn of old rows), and etcd returns.

Cause: only the start of a duty sets it again (internal/agent/duty.go:100), and sql.md does not say to. Older code, but 2b16ed52 makes the step necessary for plain reads in an outage of etcd.

**The test** is `test/known-bugs/T5001-the-read-guard-stays-off-after-an-outage`, which is expected to fail.
