# T8101: a slot of another output plugin sends a dropped table's rows as deletes

**Open.**

**Found by** a model's independent test of change feeds through a handoff. Its script was written by a later test.

**How it shows.** A `test_decoding` slot is made on the primary, and a switchover puts it on the standby. A table of 100 rows is dropped. The slot sends 100 deletes, where PostgreSQL sends none.

**Cause.** The standby deletes a small table's rows before it drops that. The fix of T4601 stops only `pgoutput`.

**No fix was tried.** Every other plugin's callbacks would have to be wrapped, or others' logical slots stopped at a step down.

**Test.** Its script in `test/known-bugs` is expected to fail.
