# N43e: after a rebuild of etcd, a node with rows in the wrong partitions stays closed

2027-01-05. This bug is open.

**How it shows.** A scan has found rows of a node in the wrong partition. A failover with `--accept-outdated-indexes` goes past that node while its agent is down, and etcd is rebuilt before the agent returns.
The node stays closed. Its error says to repeat the failover with that flag, and that command is refused. Nothing is lost.

**The cause.** Since [N43d](N43d-twins-sort-partitions-otherwise.md) the node reads the consent from the handoff's record. A rebuild loses that record, and no command can add a consent afterwards.

**The way round.** On the node's leader, with `tidemark.internal` on, run `DELETE FROM tidemark.scans`. The node then opens with its rows as they are.

A node that waits for `--accept-short-gaps` has the same flaw, since [N60b](N60b-a-young-sequence-that-a-function-names.md). It opens once the sequence has a `MAXVALUE`.

The node's error names its way. **No fix has been tried yet.** A repeated failover could record the consent anew.
