# T3201: a deposed leader acknowledges on

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promises: O3, F4, F10; patroni.md ("if it lacks an acknowledged commit, it is refused"). A sibling of T107. Broken 3 of 3, control holds.

Harm: acknowledged commits are gone with no failover, and status says healthy.

Trigger: a replica is promoted while the old leader still runs under its lease, and each has a synchronous replica (so four servers). No commit or renewal may fall between the promotion and

the admission; the script kills the old leader's agent, which makes renewals rare. With that agent alive (one try), and with three servers (one try), the replica was refused.

Cause: internal/lease/admit.go:82 asks the partner only before Store.Replace. The old lease runs on for up to 6 s, the partner goes on answering the old leader, and nobody asks it again before the successor's first lease.

**The test** is `test/known-bugs/T3201-a-deposed-leader-acknowledges-on`.
