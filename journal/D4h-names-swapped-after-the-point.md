# D4h: after a refill on a new disk, the old primary keeps secrets by name

2027-01-06

**Open.** The case in `test/known-bugs` has two roles swap names on the primary after the sync point, loses that primary and the standby's disk, fails over and rejoins. On the old primary, each role is then left with the other's password.
The options of user mappings and foreign servers are kept by name too, so by the code the same happens to them, whichever twin made the swap. That was not run.

**Why it stays.** The twins know an object only by its name, and these secrets may be the last ones, so the copy must not simply erase them. No fix was tried. One would have the rejoin follow the renames among the lost transactions,
as a refill follows those in its history ([D4f](D4f-a-rename-misplaced-secrets.md)). [D4g](D4g-a-revoked-password-stayed-on-the-twin.md) mended the roles that are renamed on the new primary.

**What an operator can do.** Set every secret again on the new primary, as the failover's plan asks. That replaces the twin's. Until then `verify` names those that differ.
