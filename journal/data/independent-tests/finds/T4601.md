# T4601 Transact says "nothing was committed" of work that has committed, and runs it again

**In the repository this bug is T4604: the id T4601 is taken by an older one.**
- **Promise:** S3, and `client/outcome.go`: "Refused means that nothing was committed, on any node. It is safe to run the transaction again."
- **Harm:** across a planned switchover, one call credits 200 for 100. With no fault (`FORM=error`), the caller gets `ErrRefused` for a credit that stands.
- **Takes:** `work` runs a script with its own `BEGIN; ...; COMMIT;`, as migration files have, and a later statement fails. That is careless use. But only `Commit`'s comment forbids it, and `Transact` has a guard for just this, which says `Unknown`.
- **Cause:** that guard (`TxStatus() == 'I'` in `client/transact.go`) runs only if `work` returned nil. After an error the outcome stays `Refused`, and `run` retries for 25006, a lost connection or a move.
  `Commit` with a `COMMIT` in its batch says `Refused` too, and with a `ROLLBACK` it says `Committed` (seen once each).
- **A rule:** note the end of the transaction on every path, also when a new one has begun since or the connection has closed, and then never retry.
- **Counts:** broken 3 of 3 (one with `FORM=error`). `CONTROL=1` held 2 of 2.
- **Script:** `T4601-transact-repeats-work-that-has-committed`, with `support-T4601-client.go`.
