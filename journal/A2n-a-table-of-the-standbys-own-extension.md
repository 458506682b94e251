# A2n: a copy drops the tables of an extension that only the standby has

2027-01-06. This bug is open. It is what [A2k](A2k-a-table-made-during-a-copy.md) leaves.

**How it shows.** A superuser, with `tidemark.internal` on, installs an extension in a replicated schema of a standby alone, and a table of that extension gets rows. The next copy drops the extension and the table, and does not ask.
By the code, a refill does too. No row of the primary is lost.

**The cause.** An extension's script makes its tables, so one that a copy has just installed may have no identity yet. The check for tables that Tidemark did not make therefore passes over every table of an extension.

**What is left to try.** No fix has been built. A copy could enter an extension's tables in `tidemark.copy_tables` as it does the others, and the check could then drop its exception.

**What an operator can do.** Install such an extension in an excluded schema.
