# U9: a change of the superuser's password reaches the twin

2027-01-05

**How it shows.** After `ALTER ROLE postgres PASSWORD` on the primary, the twin has that hash, and a standby's key can read it from the stream. A copy leaves those passwords out.

**What was tried.** The stream left the password out for the first superuser, for the server's own superusers and for `tidemark_lease`.

**Why it was undone.** Where both sides share the superuser's password, an operator rotates it with one statement on the primary, and then changes the password file. With the
attempt in place the twin kept the old password, so its agent and the operator were locked out of it, also after a failover. `TestARestoreAndARefillEraseNoPassword` showed that.
Being locked out of the new primary is worse than the leak, so the bug is open.

**What a fix needs.** A way for a deployment to say that the two sides' passwords differ, which the primary can see when it logs the statement. Until then, change such a password
with `tidemark.internal` on, which keeps the statement out of the stream.
