# Status: a node was called closed, or a primary lost, while it was committing

2027-01-05

**How it showed.** The scenario `forced-failover` failed once with "status said that n0 of west takes no writes, and it was committing all the while".
Apart from that, `primary_state` was `lost` from the moment that a failover revoked the leases, although a primary that is cut off commits until its last one ends.

**The cause.** The first was found by reading, and was not reproduced. The server's `writable` is the very verdict that a write gets, so the lease had
lapsed. That scenario restarts etcd's only member under a short lease, which can do that for a fraction of a second. An agent serves one look at its
server to all callers for 200 ms, so a status that began after the lapse could still report it. A lapse can also be shorter than the 300 ms between the
plain probes that the oracle takes as proof of one.

**The fix.** `status` asks a leader of the primary that says it is closed once more, 400 ms later, and reports the later answer if it takes writes. After
a revocation `primary_state` is `unknown` until a lease has passed since the last renewal.

**The tests.** `TestALapseThatIsOverIsNotReported` and `TestARevokedPrimaryIsNotCalledLostWhileItsLeaseMayRun`.

**The cost.** `status` takes up to 0.4 s and a round trip longer while a node of the primary is closed.

**The attack.** Nobody has attacked this fix yet.
