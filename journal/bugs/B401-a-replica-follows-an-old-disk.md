# B401: a replica follows a leader's old disk, and loses the commit that only it had

2027-01-10. **Open; no fix has been tried.** It is older than [B400](B400-a-machine-is-taken-back-with-its-memory.md), and was found by a new test of that one's advice, which a review had asked for.

**How it shows.** A leader comes back with an old disk, and is refused. The advice is to promote its replica, which has the last commits. But the replica has connected to that server by then, and its promotion ends with
`PANIC: invalid record length`. It could not be promoted after a restart either. With the old disk's server stopped first, the same script holds. The loss is noticed, and a failover keeps what the standby has.

**The cause,** from the logs. PostgreSQL's WAL receiver always asks for the log from the start of a file. The old disk is on the same timeline and has that position, so the replica writes the other log over its own.

**What might mend it.** None of this was built.

| Option | Objection |
|---|---|
| The leader refuses replicas once it is known to be old | The replica connects within seconds of the start, and often before any agent has looked. |
| It refuses them until it is admitted | A life's first write needs the replica, and so does its admission today. |
| The replica's library compares what it receives with what it has, and disconnects at a difference | It needs no agent, and covers a reverted machine too. It must wrap `WalReceiverFunctions`, and tell a difference from the torn end of its own log, as by its replayed position. This looks the best. |

The test of B400 that met it first, `TestTheReplicaOfAServerThatWasTakenBackIsAdmittedWithAllItsCommits`, now keeps the replica away. So it shows only that such a replica is not refused. The failure itself is `test/known-bugs/B401-a-replica-follows-an-old-disk`.
