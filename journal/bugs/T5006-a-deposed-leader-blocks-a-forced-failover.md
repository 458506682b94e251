# T5006: a deposed leader blocks a forced failover

**Open.** No fix has been tried. Found by a model's independent test of the fixes to the standby and to rebuilds. The cause is from reading the code.

Harm: no node opens. Trigger: a standby node's old leader has restarted and is not yet a replica; east and the witness are lost; `failover --force --accept-closed-nodes`.

Cause: internal/role/rebuild/rebuild.go:258 counts any server that answers as a replica. Not caused by 535c38d5, but T2008 still shows in this form. Way round: have that server down.

**The test** is `test/known-bugs/T5006-a-deposed-leader-blocks-a-forced-failover`, which is expected to fail.
