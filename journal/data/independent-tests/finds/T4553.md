# T4553 On PostgreSQL 18 no node can be retired
- **Promise:** L11, J5; fleet.md, "Retiring a node". The manual names no such limit.
- **Harm:** `tidemark retire --node N` always fails with `25001 this function cannot run inside a transaction block (unexpected)`. No data is harmed, but a fleet on 18 can never shrink, and every sync point goes on needing that node.
- **Takes:** plain use on 18, no fault.
- **Cause:** `Retirement.seal` (internal/role/enrol/retire.go:184) sends `hold_schema()` and `drain()` in one pgx.Batch. From 18 on, every statement of a pipeline after the first is in an implicit transaction block, so `IsTransactionBlock()` in `tm_require_durable` (commit/stamp.c:595) is true.
- **Rule:** make it one statement. The other batch with `drain` (rejoin/stepdown.go) has it first, and works only for that reason. `IsTransactionBlock()` is also asked in prepared.c:250, statement.c:535, questions.c:186. Run the tests of the fleet on 18.
- **Repeats:** 2 of 2 runs of three tries each, and once in a larger lab; 0 of 1 on 15.
