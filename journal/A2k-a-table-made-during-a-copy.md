# A2k: a copy drops a table that was made on the standby while an earlier copy was unfinished

2027-01-05. This bug is open. An attack on the fix of [A2j](A2j-a-table-made-during-a-rehearsal.md) found it, and it is older than that fix.

**How it shows.** A copy of a node has begun, and stops. A superuser, with `tidemark.internal` on, makes a table in a replicated schema of that standby. The next copy drops it without asking.
No row of the primary is lost. A table in an excluded schema is safe.

**The cause.** A copy takes a table with no identity for one that Tidemark did not make. The tables of an unfinished copy may have none yet, so nothing is checked then. A refill also skips the check once a node has given up its books.
And no lock joins the last check to the drop.

**No fix has been tried yet.** A copy could record each table as it makes it, and drop a schema only in a transaction that has found no other table in it.
