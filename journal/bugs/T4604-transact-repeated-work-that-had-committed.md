# T4604: Transact repeated work that had committed

State: mended. Harm: wrong answer. Mechanism: clients and poolers.

**Found by** an independent test that a model ran.

**How it showed.** The work ran a script with its own `COMMIT`, and a later statement failed. The package said that nothing was committed, and across a switchover it ran the script again: 200 were credited for 100.

**Cause.** It looked for an ended transaction only if the work succeeded. `Commit` never looked.

**Fix.** The package begins with `BEGIN /* guarded */`, and the server then refuses any other end than the package's own, with `2D000`. It costs no round trip. A server of 0.4.0 ignores the words, and there `Transact` now looks after a failure too.

| Option | Verdict |
|---|---|
| Watch the connection's status or the commands' tags | A script can begin again, `ROLLBACK TO` has the tag of `ROLLBACK`, and a lost connection hides both. |
| Search the statements in the client | It would need a lexer for PostgreSQL's quotes and `BEGIN ATOMIC`. |
| Mark the package's statements with parameters | The first guess. PostgreSQL binds none in a failed transaction, so `ROLLBACK` could not have one. |

**Cost.** A script with `COMMIT` is refused, where it used to run and end as `Unknown`.

**Test.** `TestTheCallersStatementsCannotEndTheTransaction`.
