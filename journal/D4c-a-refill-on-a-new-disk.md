# D4c: a node that is refilled on a new disk has no passwords

2027-01-05

**Open.** The case in `test/known-bugs` loses the primary and a standby node's disk, and fails over to an archived sync point. The role is there, without the password that it had. The failover names such roles.

**Why it stays.** Passwords are promised to stay out of the archive, which auditors read. In this case both servers that had the password are gone, so no machine that the failover reaches holds it. While the archive holds
no secret, nothing can bring it back. [D4](D4-refill-erased-passwords.md) and [D4b](D4b-a-dropped-roles-password.md) mended every case in which one of them survives.

Two ways round were reasoned about, and not built. Another node's role of the same name need not have the same password, so taking that could let the wrong client in. Secrets could be archived under a key of the operator's,
but that key would then have to outlive both regions and reach the agent at a failover, which is a new part of the design.
