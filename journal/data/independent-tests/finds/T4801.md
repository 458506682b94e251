# T4801 A REPEATABLE READ transaction keeps the plan from before its wait (C200 is not wholly mended)
- **Promise:** D1, S17; sql.md, "Names and plans are current too".
- **Harm:** a wrong answer with no error. After an acknowledged swap of schemas, a replica of either side waits, and then answers from the former table.
- **Takes:** the first statement of a `REPEATABLE READ` transaction has `WHERE tenant = public.tenant()`, a stable SQL function that is not inlined (`SET search_path`) and reads no table. Replay is 0.5 s late.
- **Cause:** the planner runs the function for its estimate. That inner query takes the wait in `judge_early` (`past/plain.c`), which calls `tm_note_transaction_current`. It is overtaken, but `tm_uses_applications_schema` is false, so it goes on. For the client's query, `begin_wait` then has `is_first` false by `tm_was_current`, and calls `tm_forget_schema_changes`.
- **A rule:** only `tm_note_waited`, or a new statement, may clear `overtaken`.
- **Counts:** 5 of 5 reads wrong on the primary's replica, 5 of 5 on the standby's (`SIDE=west`), and 1 of 1 in a probe. `CONTROL=1` (a constant) 0 of 5. `READ COMMITTED` is right.
