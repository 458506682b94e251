# N58: a primary whose monotonic clock was frozen with it wakes with the rest of its lease

2027-01-05

**Open.** The case in `test/known-bugs` pauses the primary, fails over, sets the old server's clocks back by the length of the pause, and wakes it. It acknowledges a write. The rejoin lists such writes as lost.
A pause during which the monotonic clock runs on, as of a process or of a suspended machine, is safe.

**Why a lease cannot mend it.** A machine whose memory and clocks all stood still is in the very state that it had before the pause, when it was right to commit. Only a message from another machine can tell it otherwise.
A commit would have to wait for a majority of etcd each time, which puts a round trip between sites into every commit. That was not tried. Even so the machine could be frozen between that answer and its own reply.
