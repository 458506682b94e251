# T4653: a new node took writes while it was being enrolled

State: mended. Harm: two writers. Mechanism: leases and the fence.

2027-01-10. Found by an independent test of the fix, which a model ran. No release had it in this form.

[K200](K200-a-joining-node-takes-writes-without-a-lease.md)'s fence goes by the flag `joining`, which `init` set only at the end of the enrolment. I had seen that window and thought it harmless, as an unenrolled server takes writes too.
But one open transaction holds it open, since the slot waits for that. And unlike an unenrolled server, the node could commit its part of a transfer. After a switchover the new primary had half of one.

The flag is now set in the transaction that gives the server its name. Its agent waits for the enrolment's last step. The cost is that a row which `init` refuses must be mended with `tidemark.internal` on.

The test is `TestANodeTakesNoWritesFromTheStartOfItsEnrolment`. The same check found that K200's fence now hid the guard against transactions across nodes from its only test. That has `TestANodeWithALeaseTakesNoPartAcrossNodesUntilASyncPointCoversIt`.
