# T2010: a full disk leaves a view empty

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of a record of clients under faults. The cause is from reading the code.

Breaks H22, L1. SUSPECTS.md has it; this is its script. Harm: reads fail until somebody refreshes the view by hand.

Trigger: no room for temporary files on the new primary for 8 s after a switchover.

Cause: `isPassing` at internal/role/promote/views.go:97 lacks class 53, so the error is stored as final.

**The test** is `test/known-bugs/T2010-a-full-disk-leaves-a-view-empty`.
