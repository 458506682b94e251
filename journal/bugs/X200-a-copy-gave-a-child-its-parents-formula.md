# X200: a copy gave a child its parent's formula, and nothing said so

State: mended. Harm: wrong answer. Mechanism: the schema as a dump.

2027-01-10. Mended, from format 5 on.

**Found by** an independent test that a model ran. On 17 and 18, a child had its own formula by `SET EXPRESSION`. After a copy and a switchover, the new primary stored 120 for 107.

**The cause.** `pg_dump` prints no column that is only inherited, and the fingerprint left out constants.

**The fix.** The dump writes such a column into the child's statement, and a note marks it as inherited afterwards (`internal/schema/formulas.go`). A `SET EXPRESSION` after the statement would not do for two parents whose formulas differ.
And [the fingerprint compares constants](../constants-in-the-fingerprint.md).

**Seen beside it.** On 18.6, a child whose generated column is `NOT NULL` has no row for that constraint after `SET EXPRESSION`. A copy has the row, and names the table.

**The tests** are `TestACopyOf18GivesAChildItsOwnFormula`, which needs 17 or later, and `TestAFingerprintComparesConstantsAfterFoldingThem`.
