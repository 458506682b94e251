# N72: no coordinator is elected after etcd is restored from before an election

2027-01-06. This bug is open. Seed 10108 of the outside check found it, after the last fix.

**How it shows.** A snapshot of etcd is taken, a coordinator is elected, and etcd is restored before any sync point has been published. No coordinator is elected again, so sync points stop.
`status` says `no_coordinator` and advises starting one, although they are running. Nothing was lost in that run, and the primary went on taking writes. The case in `test/known-bugs` shows the same.

**The cause,** by reading. A process ignores what etcd says at a revision below the newest that it has seen. The restored etcd frees the seat at such a revision, so the coordinators go on seeing the later election.
Its winner tries once to take the seat again, fails the comparison, and waits for a change that never comes. The others wait for the winner. No server has seen a sync point that etcd lacks, so nothing reports a stale etcd.

**The way round.** `tidemark rebuild` ends the stall, as the case shows. [The runbook](../docs/runbooks/lost-etcd.md) asks for one after any restore.

**No fix has been tried.** A coordinator that waits for the seat could read it again every few seconds. But its other views of etcd may be just as stale, so it must not simply begin to publish.
