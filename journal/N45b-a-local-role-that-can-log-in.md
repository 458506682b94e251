# N45b: a migration by a local role that can log in to the standby stops the stream

2027-01-05. This bug is open.

**How it shows.** A role is in `tidemark.local_roles` and can log in on both twins, but only on the primary is it a member of the role that owns the tables. Its `ALTER TABLE` commits there,
and fails on the standby with "must be owner". Sync points stop until an operator grants it the group on the standby.

**The cause.** [N45](N45-a-local-roles-groups.md) gives the missing groups only to a role that cannot log in, so that the stream does not widen a login that the standby's operator made.

**No fix has been tried yet.** The standby could grant the groups for the one statement, and revoke them in the same transaction.
