# A full etcd stopped all writes while `doctor` said ok

**The problem.** An operator's own etcd compacts nothing by default. Each sync point is a revision, so it reaches its quota of 2 GiB in about a day, and then refuses the renewals of leases. We asked each member for its status, and dropped its size and its alarms.

| Option | Verdict |
|---|---|
| Say in the guide that it needs compaction | It did. |
| Always compact, every minute | A compaction is for the whole etcd, and would cut short the history that its owner has chosen to keep. |
| Defragment and disarm the alarm too | A member answers nothing while it is defragmented, and that is for its owner to time. |
| **Compact once a member uses a quarter of its quota** | Chosen. An etcd that is looked after never gets there. Free pages are used again, so the file stops growing. |

With authentication on, etcd lets only its root compact. So `status` and `doctor` also warn at half, and name the alarm.

**The test.** `TestAnEtcdThatNobodyCompactsIsKeptFromFillingUp` writes four times the quota with the rule, and then fills the same etcd without it. **The cost** is one question to each member from each elected coordinator every 10 s.

## An independent review

An etcd that is looked after does get to a quarter, if other programs keep that much in it. A compaction then frees nothing, and was repeated every 10 s, which left those programs no history to watch or page through. An etcd with such keys is now compacted only at three
quarters, after the warning. `TestOtherProgramsKeepTheirHistoryUntilEtcdIsNearlyFull` failed at 29% before.
