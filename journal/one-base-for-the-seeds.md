# One base for the seeds

2027-01-10. It replaces the rule of [seeds that follow from the code](seeds.md).

**The problem.** Seeds followed from a hash of the code. So the mend of one failure drew new seeds for all 2,700 tests. The next whole run, 33 minutes later, met other
failures, and the test that had failed never saw its draw again. Four whole runs in a row each failed somewhere else ([the record](work-that-waits-in-the-history.md)).

| Option | For | Against |
|---|---|---|
| A hash of the code | Needs no step | A mend is not tested on the draw that failed, and a failure can vanish with any change |
| One fixed base for ever | Repeats | Never tries anything new |
| **A base in a file, drawn at random once for each batch of changes** | A mend meets the same draw, and each batch tries new ones | Somebody could draw again to get past a failure. The history of `lab/seed/base.txt` shows that. |

The first was tried, and the others only reasoned about. `scripts/draw-seeds` writes the file. A seed still does not fix the scheduler.

**New and changed tests start first,** since most failures of a whole run were in those. The file also names the last commit that passed whole, and the runner takes the test
functions that differ from it. A change to a test's helper is not seen. Where the commit is not in the history, only the order is lost.
