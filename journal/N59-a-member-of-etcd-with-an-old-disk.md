# N59: a member of etcd with an old disk votes, if the only peer that knows better is down

2027-01-05

**Open.** The case in `test/known-bugs` lets two members commit sync points without the third. It then stops both, and starts the third and one of them, with a disk from before. The two form a quorum, and etcd has gone back.
The servers notice, `status` shows `STALE ETCD`, and a rebuild puts the records back.

**Why no fix is possible without a price.** [The two members see just what they would](forgetful-members.md) after an honest restart while a region is down, when a failover needs them. So they go on in both cases or in neither.
`wait_for_all: true` chooses neither. It is not the default, because one restart during the loss of a region would then stop all writes and failovers.
