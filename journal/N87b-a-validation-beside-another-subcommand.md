# N87b: a check is still validated on the standby if its statement does other things too

2027-01-06. Found by an independent tester who attacked the fix of N87. **This bug is open, and no further fix was tried.**

**How it shows.** `ALTER TABLE offers VALIDATE CONSTRAINT running, ALTER price SET NOT NULL` commits, where the check reads `clock_timestamp()` or a sequence. It fails on the standby, and stops all sync points until an operator replaces it.
The same can happen if one statement changes a column's type and also joins a parent, or adds a column or a constraint to a parent. Separate statements work. The case is in `test/known-bugs`.

**The cause.** `VALIDATE CONSTRAINT` is taken on the primary's word only if its statement takes no stronger lock. The checks that a change of type makes anew are so taken only if the statement cannot merge checks.

**What is left to try.** The check could be marked as valid under the statement's own lock, unless the same statement drops that name and adds it again.
