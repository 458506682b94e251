# N58: a primary whose clocks were all frozen with it wakes with the rest of its lease

2027-01-06

**Open.** The case in `test/known-bugs` pauses the primary, fails over, sets all the old server's clocks back by the length of the pause, and wakes it. It acknowledges a write. The rejoin lists such writes as lost.
A pause during which the monotonic clock runs on, as of a process or of a suspended machine, is safe. So is one that the wall clock shows, from the moment at which it does ([N58b](N58b-a-pause-that-only-the-wall-clock-shows.md)).

**What any fix needs.** Take two runs that are the same until a client's write arrives. In one the machine was frozen just before, with its memory and clocks, and a failover has passed. In the other nothing happened.
The server is in the same state in both, so it does the same until another machine answers a message that it sent after that moment. Its own region cannot give that answer, because a failover needs nobody there: a replica
may have been frozen too, or cut off. So a server that refuses in the first run must, in the second, hold every write for a round trip to another site. It cannot do so only after a pause, since it does not know of one.

**The attempt.** That was built, and not kept. In it a commit is acknowledged only once the server has a lease whose token was taken after the commit was durable, and the agent renews without a pause.
The case then holds: the client is cut off with no answer. It was measured once, on a busy machine, with one node, a link of 80 ms, and 16 clients that insert one row at a time.

| | As it is | The attempt |
|---|---|---|
| Mean time of a commit | 3 ms | 228 ms |
| Commits a second | 5,351 | 70 |
| A commit while etcd has no quorum for 3 s | 0.06 s | 3.3 s |

**Why it was not kept.** At 300,000 commits a second, 68,000 connections would be waiting at any time, and each election in etcd would stop every commit of the fleet. Overlapping renewals could bring the wait down to
about the round trip to the witness, 40 ms, and by the argument above no further. The primary could not carry the load for which Tidemark is made, in order to close a window of 6 s that needs a frozen wall clock too.
Nor does it end every late answer: a machine that is frozen between its last check and its reply still sends that reply, for a write that began before the failover.

**What an application can do.** A session that has learned of the new epoch, and states it in `tidemark.epoch`, is refused by the old primary whatever the clocks say.
