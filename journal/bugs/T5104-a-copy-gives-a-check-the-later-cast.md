# T5104: A copy gives a CHECK the later cast (A8, A5; T3001 in another form)

**Open.** No fix has been tried. Found by a model's independent test of the fixes to SQL, copies and the Go package. The cause is from reading the code.

Harm: after a copy and a switchover, the CHECK takes rows that it refused. verify --schemas passes.

Trigger: CHECK (s::text <> ...), then CREATE CAST, then a generated column or another CHECK of that table with s::text.

Cause: internal/initcopy/casts.go:90 lends one cast to a statement, but a CREATE TABLE holds expressions of different ages.

Commit: none. Broken before too; cc30e779 misses it.

**The test** is `test/known-bugs/T5104-a-copy-gives-a-check-the-later-cast`, which is expected to fail.
