# A decision names its parts

2027-01-08

**The problem.** A decision named only an identifier and a clock. Any role can read an identifier, and a client can use one twice or pass an old clock. Six mechanisms
guessed whose part an agent had before it: announcements, `:login=`, the deciders' names, a memory of rivals, a table of committed identifiers, and a comparison of ages.
They left [C6e](bugs/C6e-a-rival-that-never-comes.md), [C3c](bugs/C3c-an-unannounced-part.md), and a commit under a fresh timestamp that put half a transfer into sync points.

**The rule.** `PREPARE` gives its connection a ticket. The home commits above its tickets' clocks and stores their hashes. An agent commits a part if the decision
holds its hash, and otherwise rolls it back. All six mechanisms are deleted.

**Options**, which were reasoned about and not built.

| Option | Verdict |
|---|---|
| The code is a keyed hash of the transaction's id | It needs a secret that follows the leader, and whoever has a backup can make tickets. |
| The code is random, and the part keeps its hash in a lock's tag | Chosen. PostgreSQL saves a prepared transaction's locks, so it outlives a crash and a promotion. Nothing stored is secret. 63 bits are enough, since a forger needs a preimage while the part is prepared. |
| Key the decisions by the part, not by the identifier | A stranger could then not even make a transaction fail. But a refused identifier could be committed by a second attempt, and the first client's late `ROLLBACK PREPARED` would tear that one. |
| Refuse tickets older than 10 s | Simple, but a leader move between the steps may take longer. |
| Refuse tickets from before the last decision that was dropped | Chosen. Such a part cannot be prepared any more, since it would have held that sync point back. |

**What the first design missed.** A used ticket fits its identifier for ever. Once its decision was dropped, a client that used the identifier again with the old ticket would have
committed the home alone. Hence `tidemark.forgotten`. The ticket also carries its epoch, so the check that a hand-written client had to ask for is now always made.

The receipt's format stays 1, with the ticket in the notice's detail. So a program built with the earlier Go package still commits on one node, and is refused with the hint across nodes.

**What it costs.** One client in Python, two nodes, data in memory, a busy machine. Three rounds of 600 transactions each, in turns of 60, with the hold at grid lines off. Times are in ms.

| A transaction across two nodes | p50 | p99 | Its `PREPARE`, p50 |
|---|---|---|---|
| Before, announced | 4.52, 4.71, 5.28 | 17.1, 15.5, 20.8 | 3.09, 3.14, 3.45 |
| Before, with `:login=` | 1.39, 1.29, 1.25 | 9.0, 8.1, 10.0 | 0.39, 0.37, 0.33 |
| With a ticket | 1.35, 1.38, 1.45 | 8.3, 7.2, 10.1 | 0.41, 0.41, 0.39 |

The steps' medians add up to 0.03 to 0.15 ms more than with `:login=`, for random bytes and two hashes. With pauses between the transactions the gap was 0.4 to 0.7 ms, perhaps from cold caches.

**What was given up.** A role that reads an identifier can decide it first, with a made-up ticket. The real client then gets `40001`, and nothing of its transaction is committed. The home used to refuse such a role if it had been told in time.

**What is left.** The home cannot know of a part whose ticket it is not given, nor that a client has rolled a part back itself. It then commits alone.

**Room for later.** An agent that asks the home early needs only `prepared_part`, which gives the floor and the part's number. `COMMIT PREPARED` already refuses a timestamp
at or below the last mark. A floor that is raised later would have to outlive a restart, which the lock's tag does not give it.

## An independent review

This one was by reading, and found nothing to mend.

- A ticket of epoch 0 passes any epoch. Its client would have to pause over both an enrolment and a handoff, and `forgotten` refuses it soon after.
- A part that an agent has rolled back leaves a row that is kept for good, so its ticket decides nothing.
- `forgotten` has one row, updated every 5 s whatever the load. Only a snapshot that is held for hours makes it grow, by 720 versions an hour, and each decision scans them.
- That scan has no MVCC snapshot. If the update commits during it, it may see neither version. A client would have to use a spent ticket again in those microseconds.
