# K200: a node that was being added took writes without a lease

State: mended. Harm: two writers. Mechanism: leases and the fence.

2027-01-10. It was written down as a known issue, and an independent test that a model ran then showed it on c840de6a, with no fault.

A planned switchover said "None will be lost" and exited with 0. The new primary lacked a write that the joining node had acknowledged, and 12 s later that node still acknowledged writes in the old region.

**The cause.** [A node is copied before it is in the role record](../a-node-joins-once-it-has-caught-up.md), so it has no lease and no handoff knows of it. The fence let every server write until its first lease.
That is meant for the first nodes of a deployment, before which no handoff can come.

| Option | Verdict |
|---|---|
| Refuse a switchover while a configured node is no member | A failover cannot refuse, and the command's configuration may lack the node. |
| Give the node a lease from a list of its own | A handoff would fence it, and still leave its writes behind. |
| **The fence refuses writes while the server is joining and not armed** | Chosen. It needs no other machine to know anything. |

The others were only reasoned about. The rule is one test in `tm_fence_verdict`, so it covers rows, schema changes, sequences and roles alike.

**What it cost.** A node that has writers already stops taking writes for as long as its copy lasts, which may be hours. `init --join-now` gives it a lease at once, and sync points then wait for the copy.
A commit pays one more comparison.

The test is `TestANodeThatTwoSwitchoversOvertookTakesNoWritesAndIsCopiedAgain`. Its predecessor demanded the write that is now refused. The other tests of a joining node still make it write, by clearing its flag for a moment,
since a join that 0.4.0 began can have such commits. Two tests of the way back disarm a new member by hand so that it writes without a lease. They failed in the first whole run, and now clear that flag too.
