# The edges of a commit

## The problem

The commit's own path held under load and faults. But an independent test that a model ran found seven bugs beside it. Each was something that has an effect, or tells of a commit, without being a client's `COMMIT` or a row: a ticket under a savepoint, a role in another database, a worker's start, `setval`, a foreign view, `dblink` and `NOTIFY`.

## The rule

Whatever has a replicated effect passes the same phases, and whatever tells of a commit waits for them. [One table](../extension/src/commit/README.md) lists each way out with its test, and what does not wait, with the reason. No new way to wait was added: each way now calls the fence, the phases, or the wait that rows already had.

Where no rollback can undo an effect, the order matters more than the check. The first plan for `dblink` was to refuse its caller's commit. That would have left the other node's half alone for good, which is worse than the bug. So such a check always comes before the effect, and after the effect a refusal becomes a closed connection.

## The leads

These came from reading. "Shown" means by a test on real servers that failed before its fix.

| Lead | Verdict |
|---|---|
| A replaced leader commits stale rows through `postgres_fdw` | Shown and mended: [R4000](bugs/R4000-a-replaced-leader-committed-through-postgres-fdw.md). |
| A role's change from another database is acknowledged without the lease, or after a cancelled wait | Shown and mended with [R200](bugs/R200-a-role-change-from-another-database-skipped-the-phases.md). |
| Such a transaction outlasts a step down, and has no check of its reign | Shown and mended with R200. |
| A parallel worker's notice does not wait | Shown at the second attempt, and mended: [R4001](bugs/R4001-a-parallel-workers-notice-did-not-wait.md). |
| A temporary foreign table escapes `max_loss` | Shown and mended with [R201](bugs/R201-max-loss-missed-a-retry-through-postgres-fdw.md). |
| It escapes the fence here too | True, and left. The other node has its own fence, and what was read here is confirmed first. A refusal would stop reports on the standby that write to an outside server. |
| `ANALYZE` of a foreign view splits a transaction | Shown and mended with [K208](bugs/K208-dblink-split-a-transfer.md). |
| Another wrapper, or a server outside, passes a write on to another node | Not run, and not mended. No server can tell that from a second client. |
| Logical slots and the catalogs show a commit that is then lost | Shown and mended: [R4002](bugs/R4002-a-slot-and-the-catalogs-showed-an-unheard-commit.md). |
| So does a replica | Not run, and not mended. R4002 says what it would cost. |
| Two deployments of one name accept each other's tickets | Shown and mended: see B203. |
| The feed finds at most three nodes to have left between two sync points | By reading, no commit can be lost. With more, `members` vouches for nothing, so the feed gives nothing out. |
| The Go package keeps its highest epoch through `remove` and `init` | By reading, harmless. Epochs go on from where they were. Against a deployment that begins from nothing it refuses every server, and commits nothing. |
