# T4553: on PostgreSQL 18 no node could be retired

State: mended. Harm: refuses good work. Mechanism: setup, upgrades and removal.

**Found by** an independent test that a model ran.

**How it showed.** `tidemark retire` always failed with `25001`.

**Cause.** It sent `hold_schema` and `drain` in one pipeline. From 18 on, all of a pipeline after its first statement is a transaction block, which `drain` refuses. No test retired a node on 18.

**Fix.** They are one `DO` statement. A single `SELECT` would look for shards under a snapshot from before the lock.

The other functions that refuse a block are `settle`, `resolve`, `inquire`, `raise_xid_epoch` and `advance_spare`. Each is sent alone, and the rejoin's `drain` is the first of its pipeline.

**Test.** `TestAFrozenRetirementDoesNotKeepAnotherOut` now runs on 18 too.
