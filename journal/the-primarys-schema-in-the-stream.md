# The primary's schema travels in the stream

2027-01-10

## The problem

A superuser can change one twin with `tidemark.internal` on, and the runbook for a failed statement advises it. No history had such a change, so a restore could fail where the standby had.
[T604](bugs/T604-a-change-by-hand.md) answered with a dump of the standby and a new base snapshot. Nine more bugs followed, and one fix was undone. They had two causes:

- **The archive must have the primary's schema, and the standby was dumped.** So restores had the standby's own objects ([T3304](bugs/T3304-a-standbys-own-object-gets-into-restores.md)).
- **The dump reached the archive only with a base snapshot,** which takes hours. Sync points rested on it meanwhile. Every restart, handoff and removal needed a rule of its own, and the queue of dumps was finite ([L4](bugs/L4-the-seventeenth-change-by-hand.md)).

What we had overlooked is that a restore builds the whole schema before it loads a row. A new schema needs no new rows.

## The design

| Record in history | Written by | A restore |
|---|---|---|
| A statement with `by_hand` | The primary, in the statement's transaction | Runs it. If it fails, or alters a replicated table, it is left out with a warning. |
| `remedies` of a replayed statement | The standby, for its own statements by hand | Runs them only after one of the primary's statements has failed. |
| `schema_dump` | The primary's agent, under the lock for schema changes | Starts from the last one, in place of the base snapshot's schema. |

All three are part of a batch, so they are as safe as the sync point that needs them. The checks in handoffs and removals are gone, with the comparison of the twins and `tidemark.hand_dumps`.

A row in `tidemark.hand_changes` says that a server's schema may differ from the archive's. A standby without one still dumps itself, which is exact and spares the primary. One with a row takes over the archive's
schema for each base snapshot, and asks the primary for a dump, which keeps the list of statements short. A promotion asks for one too.

## Options

None of those that were turned down was built, so they have no numbers.

| Option | Why not |
|---|---|
| Ask the primary for a dump when a base snapshot begins | The standby would have to find which sync point that dump is of, and a migration would spoil it. The stream gives the order for nothing. |
| Only dumps, and no statements | A row can rest on a dropped index a moment later, before any dump has ended. |
| Only statements, and no dumps | A promoted standby has its own changes, and a primary can be changed while the library is not loaded. The statements would also pile up for ever. |
| Always run the standby's statements | Every sync point would restore, but with the standby's objects. |
| No remedies, and sync points wait for the dump | A stall may have filled the spool, and the dump could then never arrive. |
| Dump a promoted node before it opens | It adds a dump to the pause of writes. It is not needed: the former primary has the archive's schema, and whatever rests on a difference stops there before it is published. |
| Fail a restore whose statement by hand fails | Such a statement may name anything that only the primary has. The rows matter more, and the next dump is seconds away. |

## Wrong guesses

We took the primary's schema for one that a restore can always load. `TestAnOperatorReplacesAStatementThatFailsOnTheStandby` failed: the operator had replaced a statement whose collation only the primary has, and the dump brought the original back.
A standby that has run a replacement since its copy now marks each dump as `passed_over`. Its restores go by the statements alone.

An independent test then found the same mistake without any replacement: a view that was made by hand on the primary, over an excluded schema. The statement was left out, but every later restore failed at the dump.
Now a load of a logged dump leaves out each step that names something which the server lacks, and the fingerprint names the object. A restore stops for that until it is accepted, since the target may as well lack
an extension that the application needs. A table cannot be left out, so `passed_over` stays. Falling back to the statements alone would have meant keeping all of them for ever.

The guard against statements that alter a replicated table first compared whole definitions. Those name the key by which rows are looked up, so it refused `CREATE UNIQUE INDEX` and `DROP INDEX`. Two of the new tests failed, and it now leaves the key out.

## The cost

- A statement by hand on the primary waits for running migrations, and commits as an application's write does.
- Migrations on such a node wait while it is dumped: after each change by hand, after each handoff, and once for each base snapshot. One dump of a lab with two tables took 361 ms on a busy machine. A large schema was not measured.
- To a failover that goes back, each of these records is a schema change, so the node is refilled in place of an undo. A rejoin ignores them.
- A deployment that was upgraded from format 2 has a row on every node, and so is always in this mode.

## What is left, by reading

- From a handoff until the new primary's dump, sync points have the former primary's schema. Changes to roles, and changes on a fenced primary, also count only from the next dump.
- A restore that needs one remedy runs all since the last dump, so it may then have an object of the standby. It warns of each.
- Remedies are not run for rows. If the primary lost a unique index unlogged, and the standby's is dropped by hand, the sync points before the next dump fail to restore.
- On a node with a replacement and a change by hand, the statements pile up until it is copied again. Beyond 256 MB of them the standby dumps itself.
- If the archive has no schema to take over, as when it is new, the standby dumps itself. That serves until the primary's dump.
- Until `tidemark upgrade` has run, nothing new may be stored. A change by hand is then kept by a dump of the standby: see [B103](bugs/B103-a-change-by-hand-during-the-upgrade.md).

## The tests

`internal/archive/restore/byhand_test.go` restores after the cases of T604, T3303, T3304, T4205, T4501, T5201 and L4. Two of them keep the primary from dumping, so that the statements alone must do.
The older tests of T4205 and T4501 waited for base snapshots, and those of T3303 and T9204 for a refusal. Their successors demand the same restores without either.
The script of L4 holds. That of T3304 waited for a base snapshot that no longer comes. It holds with a pause of 5 s in that place.
