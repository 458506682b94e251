# Are the changed tests as strict as before? (by reading: 89983a7c, 3483adc0, 37b60dd9, f4c47135, 9edf6819)

**Yes.** Only two existing tests changed, both in 89983a7c, and neither lost a check that matters. The other four commits only add tests. No helper, lab file or known-bug script changed. I ran none of them.

| Test | Verdict |
|---|---|
| extension/tests/rows_whole_test.go, `TestAWaitingReadDoesNotMissAPartitionThatTheBatchAttaches` | As strict. It demanded 40001 and then a right second read. It now demands the right answer, `-5/5`, from the waiting read itself. The old plan would give `-5/0`, and any error gives an empty text, so both fail. The second read went, which loses only "the session is usable afterwards". |
| internal/lease/standing_seals_test.go, `TestTheOnlyServerOfAStandbysNodeAsksUntilItHasJoinedTheBarrier` | Stricter. Only the wait that stepped around K202 went, and the assertions are the same. Its last read comes after the agent is killed. It now needs the table's batch to be committed by then, which the second `awaitPoint` should ensure. |
| commit_ticket_test.go, commit_subscription_test.go, commit_effects_test.go | Each has one test appended. The old ones are untouched. |

Gaps in the new tests:
- reads_migrations_test.go accepts 40001 in place of the answer for `EXECUTE`, `DECLARE`, `CALL` and `SELECT shop.total()`. So it passes if these are never planned again, or never wait first. It proves only that they give no wrong answer.
- It has no function in a `WHERE` under `REPEATABLE READ` (T4801), no view or folded function without a table (T4802), and no error that is caught at run time (T4800). Its migrations run only against the primary's replica, never the standby's.
- `TestAPublishedSchemaChangeIsReadThoughTheCoordinatorsAreLost` retries any error without a SQLSTATE, which is fair, since it must end with a right read.
