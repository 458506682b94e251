# T4712: a change to a type needs locks for every file that was set aside with it

2027-01-09. Open.

**Who found it.** Models' independent tests of schema changes and of exhaustion both suspected it.

**How it showed.** Twenty tables with an enum were truncated 100 times each, on servers with a small table of locks. Renaming a label then stopped the sync points, for lack of shared memory.
With PostgreSQL's default of 64 locks for each connection, 3,000 truncations of one table did not.

**The cause.** `turn_into_images` drops every table that holds such files within the batch, and each drop keeps about six locks.

**What was considered.** No fix was tried in code. Giving up the locks on the row types and TOAST tables early would only raise the bound sixfold.
Leaving the drops to pruning would lift it, but the holder's lock is also what keeps a reader with an older snapshot from printing the files by the new labels.

**The test** is its script in `test/known-bugs`.
