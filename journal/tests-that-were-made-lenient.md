# Tests that were made more lenient after they failed

2027-01-09

A reading of the history found tests that had been relaxed after a failure. Each was put back into its stricter form, and run once unless the table says otherwise, at loads of 25 to 210 on 32 cores.
One pass does not show that a form cannot fail by chance, so none of them went into the suite.

## The stricter form failed

| Relaxed by | The stricter form | What happened | Verdict |
|---|---|---|---|
| The outside check | No instant is refused in a round that adds or retires a node. | Instants there were refused. | It hid a broken promise, now [T4714](bugs/T4714-an-instant-while-a-node-is-added.md). |
| `failOverPast`, which retries | A failover heeds a server that knows a later epoch, even if it is slow. This was played by hand, with a forged record. | The dry run refused while the server answered. Once it was paused, the dry run exited with 0, and said that catching up has to wait for it. | A silent node is passed over, as a dead one is. Whether a true claim could then leave two primaries was not tried. |
| cf91cf7c | The primary is fenced as soon as etcd is restored. | It still took writes. | The test was wrong. A lease from before the restore is good for 6 s, as promised. |
| a69538ba | `max_connections = 62` | The test's own connection found no room. | Harmless to what it asserts. Tidemark does take about 20 connections that applications could have had. |
| `insist` | The first try succeeds, in the tests of a late yes. | `rejoin` was refused, since a node had not opened yet. | The refusal is right, and the test must wait. |

## The stricter form passed

| Relaxed by | The stricter form |
|---|---|
| 506a5442 | A real failover is refused at once for a missing key, in both tests. The fault behind one was T1015. |
| fde927cf | Switchovers beside a failing archive have 60 s, and a write after a rejoin gets one try. |
| 7cb910cf, 491c71fc | The automatic failover has its limit of 1 s, in its scenario and in the bad hour. The scenario took over in 7.1 s. |
| `Run.Within`, `MustTry` | Both are enforced in `held-apply`, `write-gap`, `max-loss` and `automatic-failover`. The failover lost 33 ms, and the longest gap in writes was 2.7 s. The other scenarios with limits were not run. |
| `tryPatiently`, `switchOver` | Handoffs get one try in `failover`, `switchover` and `TestARepeatedRejoinKeepsItsReport`. |
| 59372caf | `false-alarms` kills the primary as soon as `status` shows a high cost. |
| 492dde56, 05a2191d, b75eaeb4 | The faults come in their first order. Each depends on a race, so a pass says little. |
| The outside check | Only a handoff, a rebuild or a disk excuses a late `COMMIT PREPARED`, and no table may be `UNKNOWN`. Seeds 4701 and 4702. |
| 7d51b474 | A refilled node is read at a sync point from before. By hand, it refused with `72000`, and gave no rows. |

## Not decided

- **0e13503a:** the first failover succeeds during migrations, and `short_gaps` never stays. `random` passed three times in that form, so no objection stayed. But it never drew that failover.
- **The outside check skips a lost migration's copy after a restart.** No round had both. The one copy in seed 4702 was Y5e.

## Strict again already

The auditor's verifier may no longer say `UNKNOWN` in `instant_test.go` (506a5442). The outside check no longer excuses a copy for a table that `EXPLAIN ANALYZE` made (4d312c88),
and its leeway for wrong clocks now shrinks (9d41d206). The two other changes of 4d312c88 were not tried.
