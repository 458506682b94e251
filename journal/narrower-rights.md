# Narrowing what one key, one role and one copy can do

2027-01-05

Two independent reviews, of [stolen keys](../evidence/stolen-keys.md) and of [copies](../evidence/tools-review.md), left five things open. Only the
options that have numbers below were run. The others were turned down by reasoning.

## Watches that are not read

etcd's handler waits for a client that does not read, and its store meanwhile queues replies by count, not by size. A viewer opened 30 watches of 4 MiB
of history on one stream, and the live heap grew by 76 MiB. It may have 4,096.

The first idea was to wrap etcd's handler, and never let its sends block. Reading that handler showed that this would not do: it keeps the replies of a
cancelled watch for as long as the stream lasts, where no wrapper sees them. So a viewer's and an agent's streams are served by a small loop of our own
over etcd's store. It charges each reply to the certificate until it is sent, and ends the stream at 8 MiB. With 40 such watches the heap grew by 4 MiB.
The stream ends with an error that etcd's client does not retry, because a retry would ask for the same history again. Our processes read the key anew.

Writing the loop also showed that a watch keeps its key, which could be a megabyte. The request is now bounded too.

## A deleted hold

A hold that was deleted looked like one that was released, and the sync point then expired. A register in etcd was the first idea. But `hold` and
`archive check` must work without etcd, a rebuild would lose the register, and an auditor who may write holds has only a viewer's certificate.
So a hold is stored twice, and its copy counts as the hold. That turns an accident into a finding and no loss. It does nothing against somebody who deletes
both. Against them there is `archive check --hold NAME`, and the fact that no server's machine needs the right any more.

## Credentials for each node

Nearly all that an agent touches was already under `nodes/NODE/`. Three things were not:

- The records of forks were in one shared folder, where any node could have deleted or planted one. Each node now has its own, and a reader takes the first
  that the next marker vouches for.
- Expiry deleted lapsed holds, and honoured one that it could not delete. With read-only holds, one killed restore would have stopped expiry for good.
- A refill read the ledger from all nodes' objects. It now falls back on its own.

So no new setting was needed, only a policy. The lab's object store enforces none by itself, so the tests have two parts. The kernel enforces the
guide's commands for a folder. And real agents run under the guide's bucket policy, as a few lines in the lab apply it. That shows that the policy is
enough for them, and not that Amazon reads it as we do.

## Roles that the primary lacks

A copy dropped every such role that was not listed, since it could not tell one that the primary had dropped from one that was made on the standby.
It can if it keeps a note. Noting the roles that are made locally would fail in the wrong direction: one that is missed is dropped. So each server notes the
roles that are the primary's, at enrolment, in a copy, and when it logs or replays `CREATE ROLE`. Only those are dropped. The others are disabled.
One case stays unknown: a role that this server, as the primary, got from a session in another database. It is disabled, and `verify` reports it.

## `CREATEROLE` and the lease role

Only a superuser may now create, change, rename, grant or drop the two roles. Grants matter because a member can set the role's password after `SET ROLE`.
This closes the direct way only. In PostgreSQL 15 `CREATEROLE` can still grant itself `pg_execute_server_program`. Refusing that would change what
PostgreSQL documents for every application, so such a role stays on the list of those that are trusted.
