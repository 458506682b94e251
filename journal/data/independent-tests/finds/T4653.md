# T4653 A node takes writes, and parts of transfers, while `init` is enrolling it (a rest of K200)
- **Promise:** B6, B8, S1; the changelog: "A node that `tidemark init` is adding now refuses writes with 25006 until it has a lease"; fleet.md: until a sync point covers it, "it refuses transactions across nodes".
- **Harm:** the enrolled node acknowledges writes with no lease. It also prepares and commits its part of a transfer whose home is a member, so sync points have half of it (the new primary sums to -500). A switchover exits with 0, leaves the writes behind, and the node takes writes beside the new primary. Its plan does say that the node is not fenced, but it says that of a fenced joining node too.
- **Takes:** no fault, but an application that uses the node before `init --wait` returns, as in K200. The window lasts from `tidemark.enrol` to the end of `enrol.Server`. One open transaction with an xid on the new server holds it open (the slot waits); by reading so do `trackAll` and `checkOldRows` on large tables. If `init` is interrupted there it stays open (seen once: armed = f, joining = f), while `status` says "Node n2 is not a member yet".
- **Cause:** `enrol.Deployment` (internal/role/enrol/deployment.go) calls `BeginJoining` only after `Server`. The flag should be set in the transaction of `tidemark.enrol`. Note that `awaitEnrolment` (agent/joining.go) takes the same flag for "enrolment has ended".
- **Repeats:** 2 of 2; 0 of 1 without the open transaction, where the write is refused.
