# Which leader a rebuild believes

2027-01-10

**The problem.** Only etcd says that a leader has been replaced. Once etcd is lost, the old leader answers like any other, and its successor may be silent ([T4500](bugs/T4500-a-rebuild-revived-a-deposed-leader.md),
[T4505](bugs/T4505-a-rebuild-revived-a-deposed-region.md)). But a rebuild is what ends an outage, and in a large fleet some replica is always down.

**The decision.** Replicas are strictly synchronous, and a server refuses writes otherwise. So a successor has acknowledged nothing, and has stored no handoff, until a second server has its timeline.
A server that answers is accounted for if its log is on an earlier timeline than the leader's, or if it is streaming the leader's. The leader is proved to be the last if no server is silent, or at most one is unaccounted for.
Without that proof the operator names the silent servers in `--without`, which runs the hook `fence` for them. No word revives a leader if a replica is on a later timeline.

| Option | Verdict |
|---|---|
| Every server must answer, or be named | Safe, but one dead replica in the fleet would need the hook and half a minute more. |
| Compare timelines only | In T4505 the successor's replica was silent too. |
| A leader notes on its disk that it was told `deposed` | One that was down or deaf is never told. |
| Believe an etcd that still has records | A rebuild is needed just when those may be old. |
| Ask the partner whether it has dismissed the leader | In T4500 it was down too, and the standby's nodes have no such witness. |
| Take the replica's replayed timeline | It confirms a commit before it replays it. The names of its WAL files are read instead. |

**What it rests on.** A successor's replica has not been made a replica of the old leader since. A standby's successor can apply without a replica, and so publish sync points alone.
Those are found [in the archive and the processes' memory](bugs/T4506-a-rebuild-took-an-old-disks-ledger.md).
