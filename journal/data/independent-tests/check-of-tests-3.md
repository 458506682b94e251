# Check of changed tests, 3 (at 6196fa8f; by reading only, no test or mutation was run)

No assertion was removed or loosened. One change (6c3343f0) lets a kind of fault pass that the transcripts caught before.

| Commit | Test | Verdict |
|---|---|---|
| 3efd1770 | extension/tests/receiver_test.go | As strict. `crashWithTornEnd` is the same lines, in the same order. |
| bee76457 | none changed | It only adds unrivalled_test.go. |
| e42fafe9 | handoff/back_test.go | As strict. It only adds a test. That has no case in which the list must be whole. |
| 2576aa9d | session/missed_test.go | Stricter. `Awaited` is now demanded with `CatchingUp` true and false, and the loop leaves it false for the last check, as before. The added `DELETE` puts the server back as it was. |
| 399f08c8 | rows_plugin_test.go, feed/subscribers_test.go, rehearse_test.go, old_disks_test.go | As strict. Each only swaps the way in which its set-up hides from the notes of changes by hand. |
| 655505ff | initcopy/locale_test.go | As strict for what it asserts. But it compares only `Dump`'s steps, and the rewriting of expressions has moved from there to the loader. |
| **6c3343f0** | handoff/machine_test.go | **Slightly weaker.** No transcript changed. But `Sound` ends exactly at `Reach`, and `Runs.Highest` takes the lower of the two. So if `situation.reach` (catchup.go:35) ignored `report.Reach`, for example with `Through: math.MaxInt64`, the transcripts would give the same reach. Before, `Reach` alone bounded it. sound_test.go does not make up for it, as its `Reach` of 300 is not what bounds the aim. **Mend:** `Sound: fleet.Runs{{Through: math.MaxInt64 / 2}}`. |
| 6196fa8f | handoff/catchup_test.go | As strict. The two tests' assertions are the same, and the helper still demands an acknowledged write in epoch 0. With `joining = false`, the 25006 after the restart still comes from the end of the waiver, as it should. The state is now made wholly by hand, so these two no longer take a node with its flag set through the way back. |
| 3bb3d5a3 | handoff/joining_test.go | As strict. `joining AND enrolled_at IS NOT NULL` is the moment that `joining` alone used to mean. `acrossNodes` only moved. The new test of a node with a lease checks the message but not 25006, which `expectStillBeingAdded` now gets from the fence. Add the code there. |

## A neighbour that K200's fence has masked (111b4c5c, not one of these commits)
`TestANodeThatIsAddedTakesNoWritesBeforeItsFirstLease` (catchup_test.go) asks only for the word "fenced". An unarmed node with `joining` now says that too (`is_copied_ahead` in node/lease.c).
So its refusal no longer shows that `enrol.arm` has armed the node. Demand the detail "It holds no lease.", or `armed` in `tidemark.node`.
