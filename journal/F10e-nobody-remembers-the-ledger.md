# F10e: a restored etcd repeats numbers if nobody who has seen the later ones can say so

2027-01-05

This bug is open.

**How it shows.** etcd is restored from a snapshot. The standby's servers, all coordinators and the primary's agents lose their disks, and the archive lacks the later sync points. The ledger goes on from the snapshot's head.
It is the same if the only process that remembers them is a coordinator that never answers.

**What was built.** [Waiting for the primary's agents](F10d-a-primary-that-was-silent.md), which must come back before anything new can be published. A coordinator need never come back, so waiting for
each would let one dead machine of either region stop all sync points after every election.

**Why it cannot be closed.** Compare two histories. In one, the standby and the coordinators stop at the moment of the snapshot, and etcd restarts honestly. In the other, they publish one more sync point first, and etcd is restored.
Then every process loses its disk in both, except the primary's servers, whose commits do not wait for the standby. Every surviving byte is the same in the two, so no rule can go on in the first and
refuse in the second. A record on the primary's servers would only shorten the window, unless each sync point first waited for a commit across the link, which a failover cannot do.

A rule that refuses in both would make an operator rebuild, and leave a gap in the numbers, whenever a standby is replaced whole. That breaks the promise that empty disks cost only a copy.

Whoever restores etcd knows which history it is. [The runbook](../docs/runbooks/lost-etcd.md) says not to, and to run `tidemark rebuild` if it has been done, which skips every number that can have been used.
