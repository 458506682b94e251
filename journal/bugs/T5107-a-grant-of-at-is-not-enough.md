# T5107: A grant of tidemark.at is not enough (security.md:47)

**Open.** No fix has been tried. Found by a model's independent test of the fixes to SQL, copies and the Go package. The cause is from reading the code.

Harm: "permission denied for function at_keeps".

Trigger: REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tidemark FROM PUBLIC; GRANT EXECUTE ON FUNCTION tidemark.at.

Cause: extension/sql/45_logins.sql:30 lacks at_keeps, at_restores and at_column, which parse_union in src/past/planner.c puts into the statement.

Commit: none. Broken before too, but the page's promise covers it.

**The test** is `test/known-bugs/T5107-a-grant-of-at-is-not-enough`, which is expected to fail.
