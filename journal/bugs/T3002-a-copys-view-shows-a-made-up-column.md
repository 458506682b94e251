# T3002: a copys view shows a made up column

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promise: A8. Harm: a view silently shows a column that the primary's does not, as `tidemark_later_1`. Trigger: `to_jsonb(x) FROM f() WITH ORDINALITY x`; ADD COLUMN; a copy. The whole row of an aliased join gains the column too (seen once).

Cause: internal/initcopy/grown.go:20, `nameLaterColumns` overlooks references to the whole row, and expressions.go:79 hides the alias from verify.

**The test** is `test/known-bugs/T3002-a-copys-view-shows-a-made-up-column`.
