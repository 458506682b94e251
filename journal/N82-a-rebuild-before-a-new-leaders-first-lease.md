# N82: a rebuild just after a leader move refused the intact leader as an old disk

2027-01-06. Found by an independent tester of the operator's tools.

**How it showed.** A primary's leader was killed and its replica promoted. While that waited 6 s for its first lease, etcd was lost. After `rebuild` the node stayed fenced with `old_disk` for good, though no disk was lost.

**The cause.** A leader ships its log once it is admitted, but its disk's age (`vouched`) rises only under a lease. A rebuild requires an age of at least what the standby holds, so it refused the very disk that those sync points had come from.

**The fix.** The rebuild raises the age of that one disk to what the standby holds (`internal/role/rebuild/vouch.go`). The ceiling in etcd and the rules of admission are unchanged, so every other disk is judged as before. All of these must hold:

- The server's agent says that this very life of the server has continued the twin's stream that far. A life ships only if it was admitted, and if its log has the twin's last mark.
- That life began before the newest sync point and before what the standby has received, unless the disk's age covers them already. Otherwise an old disk could pass by shipping to a twin that has an old disk too.
- etcd, if it has any records, holds no ceiling against the disk.

[N82b](N82b-a-new-leader-whose-agent-has-forgotten.md) is what remains.

**The tests.** `TestARebuildVouchesOnlyForTheLifeThatShippedWhatTheStandbyHas` and `TestARebuildVouchesForNoTimeBeforeTheServersStart` check those conditions. The whole case must hit a window of 6 s, so it has no steady test. Its script failed before the fix, and held after it.

**The cost.** Such a rebuild waits 6.3 s longer, so that the old leader's lease has ended. An agent's status has two more fields.
