# T5109: Commit ignores a batch's lock_timeout (L3)

**Open.** No fix has been tried. Found by a model's independent test of the fixes to SQL, copies and the Go package. The cause is from reading the code.

Harm: with SET LOCAL lock_timeout = '200ms', Commit waits for as long as the table is locked (8 s here), and then commits.

Trigger: a statement with a date parameter; by the code also real, time and timestamp.

Cause: client/pipeline.go:111 prepares it anew at each use, before the transaction and its SET LOCAL. Parse takes the table's lock.

Commit: 82d87655. It holds before.

**The test** is `test/known-bugs/T5109-commit-ignores-a-lock-timeout`, which is expected to fail.
