# T3403: a publication loses its table in silence

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promise: L10; docs/start/tools.md:30.

Harm: as T3404.

Trigger: a publication FOR TABLE, a switchover, then SET UNLOGGED and SET LOGGED on the new primary.

Cause: extension/src/replay/publications.c:41 drops the table from a publication that is still served, and does not retire it. Only the standby's log has a WARNING.

**The test** is `test/known-bugs/T3403-a-publication-loses-its-table-in-silence`.
