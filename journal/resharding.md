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
  archive, those points cannot be restored. The command stores them, and waits for the archive.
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
`retire` used the same count to find the last markers of its node, and then stored none. It now also asks which points the node sealed.

One gap stays. If the failover comes before `retire` has returned, the retired node's last sync points may never reach the archive.
