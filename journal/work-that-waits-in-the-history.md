# Work that waits in the history

2027-01-10. This tree's code is that of 429dda29, which passed the whole suite: 2,739 tests in 35 minutes. 85dd7088 builds on it, and has not passed a whole run. To go on, run `git read-tree -u --reset 85dd7088`.

## What 85dd7088 has

It adds the major upgrade of PostgreSQL, `tidemark.read_at`, `tidemark prepare`, a Java example, numbered promises and current figures. It also mends these bugs of this tree. Each has a report in its `journal/bugs`, or an entry in its journal.

| Id | What | How it is known |
|---|---|---|
| V2800, V2801 | A filtered feed lacks rows | Shown on the real programs |
| R3100 | A standby's new leader is read without a published sync point | Shown |
| R3101 | A rebuild forgets that a leader was replaced. It is mended in part. | Shown: the sync point had one row of two |
| V3200 | A rejoin's report lacks what a new node wrote while it was copied | Shown |
| V3201 | A `REVOKE` beside a validation stops sync points | Shown |
| O102, O103 | PgBouncer 1.26 | Shown on 1.26.2 |
| None | A stale publication after a switchover | Shown |
| None | Sync points wait 7 s for a resolver's login | Shown: 0.25 s afterwards |

`git show 85dd7088:journal/checking-800c2806.md` has the last checks, and `figures-of-format-4.md` beside it the figures, most of which are of this tree's code. `checking-082eb9f9.md` has this code's record of clients under faults: of nine seeds, six held, one met an internal error, one recovered too slowly and one did not finish. None lost a write.

## Why it is not the tree

Four whole runs were tried on it as it grew, and each met another failure.

| Commit | Failure | Cause |
|---|---|---|
| 800c2806 | `major-upgrade-in-place` | The new scan of `tidemark.at` wrote into freed memory. Mended there, and not in this tree's code at all. |
| ab30b9ed | One of 2,795: `TestNoFailoverCrossesTheReplacementOfANodeWhileItsSuccessorIsSilent` | The test races with the archive. This tree has that race too. |
| 59666fbd | `TestTheOnlyServerOfAStandbysNodeAsksUntilItHasJoinedTheBarrier` | A published table is not there until its batch has committed, and a read gives `42P01`. Not mended. The test now waits for its table. |
| 85dd7088 | `TestShortcutsAgreeWithPlainSQL/seed1`, with `TIDEMARK_SEED=3882230489` | No shadow was begun for a table that had just been dropped and made anew: "cannot use a shadow: it is another table's". Not mended. The shadows' code is the same in this tree. |

All but the second were stopped at their failure. The mistake was to merge the mends of wrong answers together with three features. By themselves they would have had a run of their own, and time for a second.

## Other commits

Take these with `git cherry-pick`.

| What | Commits | State |
|---|---|---|
| Fewer round trips as a node joins | a3ab5988 and those before it | Untested |
| The trace of each line, and targets that are named ahead | 8988b570 8f3f148a 85502ea5 | Only for measuring. The latter is unsafe with schema changes |
| Scripts that measure the fixed cost | 5112858a | Only for measuring |
