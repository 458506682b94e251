# N85b: a read at a sync point keeps a name's former table if the type was bound outside the call

2027-01-06. Found by an independent tester who attacked the fix of N85. **This bug is open, and no further fix was tried.**

**How it shows.** Two tables swap names. A connection that has used a variable or parameter of the table's row type in `tidemark.at`, or has prepared a call of a generic wrapper of it, goes on reading the old table, with no error.
A new connection is right. The case is in `test/known-bugs`.

**The cause.** PostgreSQL binds the type of a variable, a parameter or a wrapper's argument once, and does not look its name up again after a rename. The call is given only that type, and not the name that was written.

**The way round.** Write `NULL::name` in the call itself, or connect anew after such a migration.
