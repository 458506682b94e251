# X13: A stranger's idle connections to a member's http address killed etcd, and so fenced the primary

2027-01-05

A host with no certificate opened thousands of connections to the `http` address of each member. The members ran out of file descriptors and died.

etcd's own server answered there, and it has no bounds. The other `http` addresses have.

A member now serves etcd's pages through the same bounded server as the other processes. The addresses for clients had the like, for the 10 s of
a handshake, and now keep at most 1,024 connections that have shown no certificate.

Raft's own address is still etcd's, which takes no listener of ours. It drops an idle connection after 5 s, but does not bound their number.

`TestAStrangerCannotKeepAConnectionToAMembersPages` and `TestStrangersCannotHoldEveryDescriptor` show it. It costs nothing.
