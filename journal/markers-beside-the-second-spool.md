# Markers beside the second spool

**The problem.** [The second spool](a-second-spool.md) keeps a node's changes on a second machine until the archive has them. To make a sync point again also takes its marker. With the archive away for more than 2,250 sync points,
which is about a minute, the only copy of the older markers was in the nodes' own tables. One lost disk then cost 604 published sync points ([K216](bugs/K216-a-failover-passed-over-sync-points.md)).

**What was chosen.** A process that holds second spools looks at them once in 400 grid lines. If one still has frames that it had at the look before, the archive is behind, and the process copies the markers from that spool's start up to the ledger's head.
It reads them from etcd. A new partner reads the older ones from the leader that it gets the frames from. They go into files of up to 400, which are deleted with the frames.

The copy goes backwards from the head, and each marker is checked against the hash in the next. So the same loop fills the newest markers, a new partner's old ones, and a file that was damaged, and no source has to be trusted.

A marker is copied within 800 sync points, and etcd keeps it for 2,000. That margin is timing, and no proof. So nothing relies on it: a failover reads the markers before it begins, and a node that cannot read them asks.

| Option | Why not |
|---|---|
| etcd trims no marker that the archive lacks | At 40 a second etcd is full within days, and then renews no lease. An outage of the archive would stop writes. |
| Put markers into the spool's frames | Frames are the twin's signed stream, and arrive before their sync points exist. A partner that stands in gets them from the twin, which has no markers. |
| The leader sends markers with each `Tend`, and reports them as stored only then | It is a recorded fact, but a partner that is full or away would again hold etcd's trimming. It also adds work to every sync point, where the chosen way does none while the archive keeps up. |
| Only object | The operator could do nothing but consent. |

None of these was built. A marker takes about 140 bytes in a file, so 20 MB an hour at 40 sync points a second.
