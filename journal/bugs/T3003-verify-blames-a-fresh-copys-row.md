# T3003: verify blames a fresh copys row

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promise: A5. Harm: a false `diverged`, whose advice is another recopy. Trigger: a view has `ROW(1, 2)::t`; ADD COLUMN; a copy.

Cause (likely): PostgreSQL prints a bare NULL for the gained field, which reads back as NULL::integer; `Canonical` (internal/initcopy/expressions.go:71) does not hide that.

**The test** is `test/known-bugs/T3003-verify-blames-a-fresh-copys-row`.
