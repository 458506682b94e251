# Moving shards and retiring nodes

**The flip starved.** The lab's first mover locked `accounts` and then renamed the schema. Under 1,000 transfers a second one move
took about 55 s, and another had not finished after 80 s. We first blamed a deadlock across nodes. The server's log showed the
rename timing out instead: it locks every table of the schema, and transfers that waited for `accounts` already held `ledger`.
Transfers take the two in either order, so no order is safe. The mover now takes `ledger`, waits 30 ms for `accounts`, and starts
over if it must. Adding a node and moving the hottest shard to it then took 9 s in all, at a load average above 200.

**Reading the past.** `tidemark.at` follows a table through renames, so at an earlier D the target shows its half-filled copy under
the shard's name. That is right for the table and wrong for the shard. The oracle now asks `tables_at` where each shard was.

**Retiring** looked like deleting a name from the role record. Four things needed more:

- A seal cannot be lifted within an epoch, so the look for shards and the seal happen under the schema lock.
- A client can prepare a leg whose home has just retired, and die. Nobody could be asked, and sync points would stop for good. The
  role record keeps retired names, and the resolver rolls such a leg back. `add-and-retire` leaves one behind on purpose.
- The node's session ends with the change of the record, before it has stored the last markers that cover it. Without those in the
  archive, those points cannot be restored. The command waits for them. [The last section](#a-retired-nodes-last-sync-points) has the rest.
- `verify` would have added up the wrong nodes for an earlier point, and reported damage. It now refuses.

**A failover while a node joins** goes back to a point that does not cover it. That node could never open, and the rejoin and every
later sync point would wait for it. We found this by reading, not by a run. The swap now retires such a node, and `add-and-retire`
plays it.

**That went by a count, and the count was wrong.** A marker says how many nodes it covers, not which. If one node was retired and
another added with no sync point between, the two numbers agreed, and the failover waited for the new node for ever.

| Option | Verdict |
|---|---|
| Refuse to add a node until a sync point has passed | It needs the same knowledge, or else refuses whenever sync points are stalled. |
| Put the names in the marker | A thousand names, fifty times a second, and a new format for auditors. |
| Note the head's number when a node is added | The head moves faster than a round trip, so that compare-and-swap would never succeed. |
| **Note revisions** | Chosen. etcd's head says under which role record it was published, and the record says after which one each node came. |

Retiring a node that *is* covered would lose its data, so a test tries every order of up to seven additions, retirements and sync points.
`retire` used the same count to find the last markers of its node, and then stored none. It then also asked which points the node sealed.

## A retired node's last sync points

We had noted one gap: a failover before `retire` has returned. Reading the code for it showed four. The tests are in
`internal/audit/restore/retire_test.go`.

| What came between | What went wrong | How we know |
|---|---|---|
| A failover, or a switchover | The agent archived only while its cluster was the standby. It stopped for good. A second `retire` would ask the other server, which has none of that history. | With the archive held back, the node reached 546 and the restore of 635 failed. After a switchover, 569 and 617. |
| Nothing at all | The node may have sealed a batch that was never published. If the first sync point *without* it had the same U, it archived that too. Three nodes then did not add up to a marker of two, and a sound archive was called damaged. | With an interval of 1 s, at the first try. |
| The session's end, just after a schema change | That batch is prepared until its marker comes. Nobody was left to commit it. Dropping the last shard is such a change. | By reading. The test makes that state. With the settling taken out of the fix, the node reached 461 of 462. |
| An agent that is away for 2,000 sync points | etcd has trimmed the markers that it lacks. | By reading. The test trims them. |

None gave a wrong restore. All came from guessing two facts: which server has the history, and which sync point is the last.

| Option | Verdict |
|---|---|
| Keep the node a member until the archive has caught up | Every new sync point covers it again, so there is always a last one. Stopping them would let the archive delay sync points. |
| Make a handoff wait for it | The archive must not delay a failover. |
| Find the last point from the markers' counts | A node that is added or retired at the same time hides the step. We had been wrong that way once. |
| Let a restore try which nodes add up | It mends only the second row, and `retire` still could not say what it waits for. |
| Put the last point in the role record | The head moves faster than a round trip, as above. |
| **Note both** | Chosen. The change of the record names the cluster. The last point is a key of its own, written once. |

Whoever first needs that key copies the head into it. That is exact because a coordinator is one of them, before it publishes
anything under the new record. It costs one read of etcd at the start of a round, and only once a node has been retired.

The rest is the usual way to recover. The agent takes a term and settles at the last point, which commits what is prepared and
undoes what lies beyond. It takes the markers from wherever the ledger still is, and archives as a standby, whatever its cluster has become.
The command only watches. It used to warn, end with 0 and say "Stop its agents". Now it fails until it sees a route to the last point.

**A plain failover** was the next suspect, and was sound. `TestAFailoverLeavesNoSyncPointOutOfTheArchive` hangs the archive, and kills an
agent before it can store its last markers. It passed before this change too: a promoted node fetches the markers up to the base.

What stays: until they are archived, those points are on one node's disks. [The limits](../docs/limits.md#data) say what that means.
