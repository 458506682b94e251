# T5103: A later implicit cast stops every copy (A8, L7; T3001 in another form)

**Open.** No fix has been tried. Found by a model's independent test of the fixes to SQL, copies and the Go package. The cause is from reading the code.

Harm: the copy fails with "operator is not unique", and sync points stop. They resumed once the view and the cast were dropped on the primary.

Trigger: a view with 'is ' || an_enum, then CREATE CAST (enum AS text) WITH INOUT AS IMPLICIT.

Cause: internal/initcopy/casts.go:73 looks only at conversions that a tree has. An implicit cast that it does not use is not hidden.

Commit: none. Broken before too.

**The test** is `test/known-bugs/T5103-a-later-implicit-cast-stops-every-copy`, which is expected to fail.
