# N83b: `restore --shard` drops what the shard's own types and views use of another shard

2027-01-06. Found by an independent tester who attacked the fix of N83. **This bug is open, and no further fix was tried.**

**How it shows.** A shard's composite type has a field of another shard's enum. `restore --shard` drops that field, and then calls a sound archive damaged. A domain's check that calls another shard's function, and a view that
only uses its enum, are left out with no error. The rows are then right. A restore of the whole sync point has all of these. The case is in `test/known-bugs`.

**The cause.** Another shard's types and functions are kept only if dropping them would take a part of a table.

**What is left to try.** The fields of composite types, the checks of domains, and the views and functions of the schemas that stay could count too.
