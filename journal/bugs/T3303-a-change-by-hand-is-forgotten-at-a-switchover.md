# T3303: a change by hand is forgotten at a switchover

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Harm: no sync point from then until the next base snapshot can be restored. `archive check` says OK.

Trigger: an index is dropped on both sides with `tidemark.internal` on. After a switchover the application makes one of that name. FORM=rows: no switchover; rows arrive that the dropped unique index would have refused (restore: archive_damaged).

Cause: since e0d3e14b a base is due only after a failure or a replayed statement (internal/archive/archiver/byhand.go:74, :150). So the runbook's "let archive list show it before a switchover" never comes. extension/src/copy/by_hand.c:50 notes nothing on a primary, so the new standby knows of no change, and the switchover does not look at pending hand_changes.

**The test** is `test/known-bugs/T3303-a-change-by-hand-is-forgotten-at-a-switchover`.
