# U9: a change of the superuser's password reached the twin

2027-01-05

**How it showed.** After `ALTER ROLE postgres PASSWORD` on the primary, the twin had that hash. A standby's key could read it, and the twin's own password was gone.

**The cause.** A copy left those passwords out, and the stream did not.

**The fix.** `tidemark.password_clause` decides for both ways into the stream, from this database and from another. It gives no clause for the first superuser, for a superuser who installed
the extension or is listed as the server's own, and for `tidemark_lease`. The rest of the statement is replicated as before.

**The test.** `TestThePasswordsThatCommandThePrimaryAreNotStreamed`.

**What it cost.** Those passwords are changed on each side by itself, as the guide already asks.

An independent reading of the fix found nothing.
