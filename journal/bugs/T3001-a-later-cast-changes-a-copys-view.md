# T3001: a later cast changes a copys view

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promise: A8. Harm: a view silently gives other values. Trigger: a view has `enum::text`; CREATE CAST for those types; a copy.

Cause: internal/initcopy/meant.go:17, `doubtfulTrees` and `uses.add` know operators and calls, but not a COERCEVIAIO for which a cast now exists.

**The test** is `test/known-bugs/T3001-a-later-cast-changes-a-copys-view`.
