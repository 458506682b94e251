# Review of the changes to existing tests

These are the changes since `127dd765`. A model that wrote none of them read them, and ran nothing. Pure additions and the deleted scripts of `test/known-bugs` are left out.

## Weaker

The first four have since been given the edit in the last column. The fifth is unchanged, since no test may judge speed. The sixth is a script that is not in this repository.

| Test | What changed | What could now pass unseen | Smallest edit that restores it |
|---|---|---|---|
| `internal/role/handoff/emptied_test.go`, `TestAnEmptiedNodeOpensOnlyByConsent…` | After a failure under load (T2404), it always runs `unfence` a second time. | One consent opens the node but never gets it a lease. The second also accepts a doubted disk, so it answers more than a lapse. | Note how often `agent:west-n0-a` has logged `lease_lapsed` before it starts. Wait until the node is writable or that count has risen, and run the second `unfence` only in the latter case. |
| `internal/archive/restore/rehearse_test.go`, `failoverKeepsTheNode` | All five calls pass `--accept-closed-nodes`. One needs it. | A false `too_few_locks`, `key_missing`, `no_replica`, `fsync_off` or `prepared_elsewhere` at the start of these failovers. Other tests still begin a refill without the flag. | Make the flag a parameter, and pass it only in `TestARefillThatCannotBeRehearsedWaitsForAnOperator`. |
| `lab/migrate/past.go`, `Memory.Check` | It skips a table on `42704` or `42602` in "fitting the past rows", whatever its columns. Only the new test's `regrole` needs that. | `tidemark.at` fails with such an error for another reason, also in the existing scenarios of migrations. | Accept those two codes only if the table has a `regrole` column, or only for the test of shortcuts. |
| `internal/role/handoff/unfenced_internal_test.go` | It is stricter about the slow server, but no longer asserts that the coordinator's word arrives. | `askLookouts` always gives nothing. A late failover would be slower, and this test would lose its premise. | In the loop, first wait for `p.askLookouts(ctx, eastIsPrimary)().Unanswered == time.Minute`. |
| `internal/partner/line_test.go` | The partner's folder is now in memory where possible. For safety it is stricter: it reads the file, hangs the disk, and has no `order_delay`. | Speed only: on a real disk the sync outlasts the 10 ms, so that no datagram is ever enough. | Use `t.TempDir()` again. Each check that a datagram is enough already repeats. |
| The case T1009 | It also holds if the old primary refuses to start and names `wal_consistency_checking`. That keeps the promise, and the verdict "broken" is unchanged. | With `CONTROL=1`, a server that refuses to start even with its library counts as holding. | Put `[ -z "${CONTROL:-}" ] &&` before the `grep`. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `extension/tests/commit_hearing_test.go`, `commit_doubt_test.go` | As strict. A replica no longer stands in for the partner. They assert that, and the leap of the clock is checked on the partner. |
| `extension/tests/gate_test.go` | Stricter: it checks `session_user` too. |
| `extension/tests/update_test.go` | Stricter: two versions, and one more refused function. `enrol` was only set-up. |
| `extension/tests/rows_plugin_test.go` | As strict. The new waits and the raised ceiling make sure that there is a mark to hold (T2403). |
| `model/hearing.pml`, `hearing_test.go` | As strict. The variant `REPLICA` and its mutant went with that mode. The partners' model is unchanged. |
| `internal/lease/heard_test.go` | As strict. It always requires a partner, and keeps it down where the replica must give the refusal. |
| `internal/partner/notebook_test.go` | As strict. The background writer and its second file are gone. It checks each sync, and a failed one. |
| `internal/standby/session/giveup_test.go` | Stricter: damage no longer gives sync points up. It still tries six times. |
| `internal/database/knock_test.go` | Deleted with the shortcut that it tested (T1012). |
| `internal/archive/encrypt_test.go` | The same assertion, by the new procedure, which also needs `ca.crt` and the list of revocations. `revoke_test.go` checks the refusal without them. |
| `internal/archive/signature_test.go`, `internal/cli/revoke_test.go` | As strict. They place the signpost as an agent does. |
| `internal/archive/restore/refill_test.go`, and `locally` in `rehearse_test.go` | As strict. The session's name keeps the planted fault out of a base snapshot, as it was before. |
| `auditor_test.go`, `members_test.go`, `schemas_test.go`, `redact_test.go` | Stricter: the old cases, and more. |
| `test/operating/hook_test.go` | As strict. `unfence` runs the hook only after a lapse, and its refusal on a failed hook has moved to `TestNothingIsForcedUntilAHookHasFenced`. |
| `lab/labtest`, `lab/trial`, `test/outside/outside-check` | As strict. The default hook `true` stops nothing, as no hook did before. |
| `lab/check/partners.go` | Stricter: it no longer skips nodes with replicas. |
| `lab/migrate/lifecycle_test.go` | Stricter: no `--accept-short-gaps`. |
| `lab/rig/upgrade.go`, `test/upgrade` | As strict. Format 1 keeps its steps and checks, and gains one that the standby was not copied again. Only the new rolling test verifies by the archive. |
| `format_test.go` of `config`, `store` and `spool` | As strict. The unknown format is still the next one. |
| `internal/lease/doubt_test.go`, tests of `internal/initcopy` | As strict. Only types and signatures changed. |
| `test/known-bugs/K5b-…` | Only a comment changed. |
| `internal/archive/restore/target_test.go` | As strict. Its manifest gains the roles that a new check reads. |
| `internal/syncpoint/coordinator/restored_test.go` | As strict. It renames a node where it added one, and that name is still only in the new file. |
| `internal/archive/restore/keeping_test.go`, the new test of T905 | Stricter than at first: the agent sees the small disk, and the twin cannot deliver for it. |

## A test that did not wait for its premise

`TestANodeThatIsPromotedWithoutItsMachineOpensAtAPointThatTheArchiveLacks` failed once, at a load of 266. It killed the node 0.6 s after its partner, and the next partner never stood in.
The test took a sync point as proof that the new partner had the frames. But `awaitSecondCopy` goes on if no partner answers within 300 ms, and the primary's log is the second copy then.
The test now waits for the new partner's files. That cause is from the logs and the code, and was not reproduced.

A model's independent review agreed that the old test was wrong, and found a race left: both files exist before the first frame. The test should wait until the partner is grounded and durable past the sync point.
It also found, by reading, that the watermark goes on while every partner is silent (`secured` in `peers.go`), though the manual says that two machines have a secured change. That was [T4401](bugs/T4401-silent-partners-were-passed-over.md).
The test now asks the partner itself, and `TestOneDiskOfTheStandbyIsNotTakenForTwo` checks that a sync point needs a partner's copy.

## A failure that is not explained

The scenario `no-base-snapshot` (seed 2986149858, short) failed once, at a load near 400: its last `verify` got "etcdserver: no leader". No fault had been aimed at etcd. We guess that the runner starts too many labs at once, and starved it.
We tried to make that happen at will: the same seed on two cores, beside 20 busy loops. The scenario then did not get past its first fault in four minutes, so that showed nothing. The guess is still unproved.
The overload itself was real, and [the runner now avoids it](one-queue-for-the-tests.md).
