# N45c: a local role that is a superuser only on the primary can stop the stream

2027-01-05. This bug is open.

**How it shows.** A role is in `tidemark.local_roles` and exists on both twins, but is a superuser only on the primary. It runs a statement that only a superuser may, such as creating a function in C. The standby
stops at it with "permission denied". Nothing is lost, and sync points go on once an operator makes the role a superuser there too.

**Why it is open.** [N45b](N45b-a-local-role-that-can-log-in.md) lends such a role every group and `CREATEROLE`, which is enough for ordinary migrations. The attribute could be lent in the same way. But the role would
then own what it made, and an owner may call its function whatever the grants say. So a login that the standby's operator has kept ordinary could come to run any code as the server. That is worse than a stream that waits for the operator.
