# T4800 An error that a function catches makes a read at a sync point wait, and fail (new in 89983a7c)
- **Promise:** D9; sql.md, "a read at a given D waits for nobody. Nor do catalogs, temporary tables, excluded schemas".
- **Harm:** `SELECT sum(to_int(amount)) FROM tidemark.at(...)`, with the usual helper that catches `invalid_text_representation`, waits 10 s and fails with 40001. If the helper catches `OTHERS`, it waits 10 s for EACH bad row (21 s for two), so a real report hangs. `SHOW foo.bar` and a misspelt column of `pg_class` also take 10 s and give 40001.
- **Takes:** a standby's server that cannot get its word. Shown with the leader's agent paused, on a node with a replica.
- **Cause:** `on_report` in `past/unknown.c` waits at every 22P02 and 42xxx, also at run time, for a value, and inside a handler's block. `runs_without_waiting` is false for any plan that calls an application's function. A failed wait is not remembered.
- **A rule:** do not wait for an error of a running plan that names no replicated table, and wait at most once for a client's statement.
- **Counts:** broken 4 of 4 (two in a probe; half with `FORM=others`). `CONTROL=1` held 1 of 1. It holds on 125c9912 (1 s).
