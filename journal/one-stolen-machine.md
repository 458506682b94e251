# One stolen machine is not the whole fleet

2027-01-04

**The problem.** With the key of one standby's agent, an outside test forged other nodes' drains, so that a switchover lost 32 of 636
acknowledged writes. It also published sync points with nothing applied, fenced every primary node, and broke its twin's slot. A viewer's
certificate took a member of etcd to 1 GB, and an agent to 3.5 GB. The guide put one superuser's password on every machine.

## Keys in etcd

The guard had a list of what agents may not write. It now has a list of what they may, with the side and the type of value. Keys such as
`sealed/n0` do not name a cluster, so the guard reads the role record to tell an agent from its twin. An epoch's sides never change, so its
member's own copy will do, and only a refusal costs a round of Raft. Putting the cluster into every key would have needed no read, but every
reader would have had to change, and a drain could still have been written ahead of its epoch.

At first a neighbour still backed up a lease (see the end). It may write its ward's ceiling, and no longer its leader or holder. So it can prolong a lease but not
start one. The coordinators do that.

## The primary's word

We wanted the primary to sign each node's digest. It cannot compute one: it keeps no sums of whole tables, a stream starts wherever the
spool ends, and the digest covers names as the standby's catalog has them. Signing the intervals' change checksums would have looked
stronger and added nothing, since the coordinator cannot tie them to the digest, and a thief can read them in the stream. So the word says
only that this node has sent everything up to U in this reign.

| | Measured, on a busy machine | For 60 nodes at 50 a second |
|---|---|---|
| Signing, ECDSA P-256 with the agent's TLS key | 49 µs | 0.25% of a core on each primary |
| Checking | 83 µs | a quarter of a core on the coordinator |
| Size, with the certificate | 562 bytes | 28 kB/s for each node |

The certificate goes with every word, because a failover must be able to use the spool when the primary and even etcd are gone. Expiry and
revocation are ignored for the same reason: a revoked word in the spool would have stopped the node for good. A keyed hash would be cheaper to
check, but the primary would have to share a key with every coordinator. At some hundreds of nodes that will be worth it.

**The first design was not enough.** A thief with the key can open the twin's stream, and pass the words on. So the coordinator also
looks, once a session, for a lock that the agent holds in its own server. Whoever has the whole machine passes that too. It can then lie about
its own node's digest, as it could alter its own node's rows, and only `verify --deep` with an honest agent shows that.

The slot moves no further than an interval end which the stream itself has sent and which the ledger covers. The head comes with the lease's
renewal, so etcd has no more work, and the slot is up to a second further behind.

## Passwords

Calls between agents would have needed no roles. But a backup renews a lease exactly when the agent is down. So there are two roles with no
rights, and functions that check who has logged in. Grants would have been the usual way, but they would show in every dump, and a copy
replaces roles. One trap: an application's code on the standby runs in a superuser's session, so "the session's user is a superuser" must
not pass the check.

## Bounds

The agent decoded a request before it looked at the caller's role. The role is now checked when the call's headers arrive. A bound on a
request's bytes was not enough: an empty message in a list is two bytes, and a hundred once decoded. The first counter of such parts used no
schema, and refused an honest value of 64 KiB of the letter x, which happens to parse as fields. It now follows the message's descriptor. Nor
was a bound on calls enough, since gRPC keeps a reply that the caller does not read after the call has ended.

## After an independent review

2027-01-05. [The review](../evidence/stolen-keys.md) showed that "it can prolong a lease but not start one" was true only of an honest
neighbour. The rule was in the agent and in etcd, and the server would take any epoch and any length from the role.

| Option | Why not |
|---|---|
| Bound the epoch and the length in the server | A thief would renew in a loop. |
| Have etcd sign each renewal, and the server check it | The right end, but it needs a key and signatures in the extension. Not tried. |
| No backup but the cluster's coordinators | Writes would stop with one agent and those coordinators, which `stays-writable` forbids. |

So the neighbour is gone, and the standby's coordinators back up the primary too. They are trusted anyway, and fail apart from the primary's. It
costs each of them a connection to every server of the primary, and two statements a second on it. With all coordinators down, a node
without replicas now depends on its own agent. One full run of `stays-writable`, unchanged and on a busy machine, passed, and used at most 3.6 s
of a 6 s lease.

The coordinator had believed an agent whose server it could not reach, on the ground that a key cannot bring that about. A thief need only wait for a restart.

A rebuild took the newest record of any server, because one node may be the only one that has heard of a handoff. A forged record looks just
the same, so the operator now decides. The twin is no second witness, since a primary's machine has power over it.

A home's timestamp that is far ahead could be committed at another time, or be rolled back. Both would part a transaction's halves, so it waits.
