# T4501: a restart forgets the dump of a change by hand

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the operator's tools, as a lead from reading. It is what [T604](T604-a-change-by-hand.md) left.

**How it showed.** With the archive away, a function was made by hand on both sides, a statement used it, and another followed. The standby's agent restarted. A sync point between the two
statements then could not be restored, and `archive check` passed. Without the restart it restored.

**The cause.** The dump from before the first statement is only in memory until its base snapshot begins. A new dump serves only for the sync points after the last statement.
By our reading, a handoff before the snapshot is stored, and a change by hand while a failover catches up, do the same.

**What a fix needs.** The dumps, sealed, in a table of the node, so that a new leader has them too. A promoted node must then stay closed until it has stored their snapshots, as it does for a copy's.

**The test** is `test/known-bugs/T4501-a-restart-forgets-the-dump-of-a-change-by-hand`.
