# T9971: a schema change beside a write through postgres_fdw is not refused

2027-01-10. Open. It is what remains of T9902.

**Who found it.** A model's independent test of the fixes to the extension.

**How it shows.** A transaction creates a function, or drops a table, and then writes through `postgres_fdw` to another node. It commits in two parts, which a sync point can separate.

**The cause.** `admit/foreign.c` knows a local write by a lock on a replicated table that still exists, or that was dropped after the first foreign write.

**A fix to try.** Count each logged schema change that was not rolled back. None has been tried.

**The test.** `test/known-bugs/T9971-ddl-beside-a-foreign-write`.
