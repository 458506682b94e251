# Who may do what

**The problem.** Whoever can write the role record can force a failover. A check in the command protects nothing, since anyone with
a certificate can speak to etcd directly.

These options were reasoned about from etcd's source, and not measured.

**etcd's own users and roles** are switched on by a request to a running cluster, which is open until then. They are also state that
has to follow the certificates. Instead, `tidemark witness` gives etcd no client listener, and serves etcd's gRPC services from its
own, behind a check of each request's keys against the caller's role. That also gave etcd's clients what the other processes have:
authorities and revocations that are read again without a restart. The cost is that an external etcd needs its own set-up.

**Names, not addresses.** Peers are reached through proxies, so a certificate holds a role and a name, and the caller checks the name
that the configuration gives for the address. etcd's peer code can check only a host name, so all members share a made-up one, and a
common name keeps other roles out of Raft.

**One file for a certificate and its key,** so that one rename rotates both.

**Two wrong guesses.**

- The first rule for agents was "only the twin may call". Clock gossip runs between all agents, and would have been refused. The rule
  now covers only the services that carry rows.
- An agent's node was first looked up in the server's configuration. A replica that was added later would have been refused until its
  twin restarted. The node is now in the certificate.

**Left open.** An agent renews its neighbour's lease, so etcd lets any agent write any node's lease records. [The threat
model](../docs/concepts/security.md) says what that allows. [This was closed later](one-stolen-machine.md): no agent renews another node's lease now.
