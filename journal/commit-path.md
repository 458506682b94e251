# The commit path

These choices were reasoned from PostgreSQL's source. None was measured against its alternative.

- **The clock's lead is one atomic.** Every raised value runs on at 99% of the monotonic clock, so the highest is described by its
  value at time zero. A commit does one compare-and-swap on a shared word, and writes its own slot.
- **Marks do not wait for the replica.** No callback runs between a commit's flush and its wait for the replica. So the marker
  asks the commit log whether a flight's xid has committed.
- **A prepared transaction's floor is a lock.** Shared memory dies in a crash, and then a timestamp below a mark could not be
  refused. PostgreSQL saves a prepared transaction's locks, so the floor is a lock's tag, and costs no WAL record of its own.
- **Refusals are never forgotten.** The first plan was to drop them with the commits and to refuse a `decide` whose `after` is
  old. A client can prepare one node, pause, and prepare another, and then its `after` is fresh.
- **A refusal does not cross a handoff.** That showed up while writing the client: it could prepare on the old primary, be rolled
  back, and commit its home on the new one. `decide` therefore takes the participants' epoch.
- **Read-only is shown, not set.** libpq goes by the reported `default_transaction_read_only`. Setting it would leave pooled
  connections read-only after the lease returns, so only its show hook changes.
- **The client has its own pipeline.** pgx's batches prepare every statement, and each `PREPARE TRANSACTION` has a new text.
