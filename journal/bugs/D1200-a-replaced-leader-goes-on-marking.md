# D1200: a replaced leader goes on marking, and a twin that hears late can take that

2027-01-10. **Mended as far as [the shortened wait](../every-read-asks.md) had made it worse. The older part is open.** A model's independent review found it by reading. No wrong sync point has been shown.

**The cause.** Marks are bounded only by the clock's ceiling, which rises for as long as any synchronous replica follows the server. So a leader that has been replaced, and keeps a second replica, logs marks above its successor's commits.
Its stream ends only when its agent or the twin's hears of the successor from etcd. If both are late, a sync point can pass a commit that it lacks. With one replica the ceiling stands still, and the successor starts above it.

The wait for the rival's lease used to give them about 6 s to hear. Without it they had a few hundred milliseconds.

| Option | Verdict |
|---|---|
| Skip the wait only on a node with two servers | Safe, but such a successor has no replica until the old leader is back, so nothing would be gained. |
| The ceiling rises only on the partner's word | The word must cover the ceiling's record. A replica that is promoted beside an idle leader would then be refused as an old disk. |
| **Skip the wait only once the twin has opened a stream from the successor** | Chosen. It has then left the rival's. While the twin is away the whole wait stays. A process that stands in for the twin does not count. |

**What is left.** A rival's agent and a twin that both hear nothing from etcd for longer than a lease, as before. And a stand-in that is late itself may keep the rival's stream after the twin has turned.
The cure is probably that a node with replicas logs no mark beyond the end of its lease, or that a seal names the life that it has read, for the ledger's transaction to compare. Neither was tried.

**The tests.** `TestANewLeaderWaitsForADismissedRivalUntilTheTwinHasTurnedToIt` has the rule. The scenario `shortened-waits` demands that no two leases overlap, and failed once a dismissal could end the wait. It now pauses the twin too, and demands the same.
