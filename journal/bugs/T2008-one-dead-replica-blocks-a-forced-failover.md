# T2008: one dead replica blocks a forced failover

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of a record of clients under faults. The cause is from reading the code.

Breaks R1, L2. Harm: no node opens. The dry run with `--accept-closed-nodes` exits with 0 and the real command with 3. An ordinary failover with that flag opens the sound node. A plain `rebuild` takes the same path, so it should keep a sound primary fenced too (not run).

Trigger: one standby replica is down; the primary's region and the witness are lost.

Cause: `Run` at internal/role/rebuild/rebuild.go:108 needs `tryFence` to commit on every leader's replica. `Rehearse` skips that, and no flag reaches it.

**The test** is `test/known-bugs/T2008-one-dead-replica-blocks-a-forced-failover`.
