# O207: a drill signed "ok" and named no difference that it had accepted

State: mended. Harm: misleads. Mechanism: proofs, verification and repair.

2027-01-10. Mended.

**Found by** an independent test that a model ran. With `--accept-schema-differences`, neither the record nor the output told of an object that was rebuilt wrongly.

**The cause.** The record had no member for it.

**The fix.** It has `schema_differences` and `schema_not_compared`, as a restore's result does. Both also get `concessions`, for what was only in the log: a statement by hand that was left out or added, an object that was left out, and an index with conflicts or left invalid.
A record without any of these is as before. The `drill check` of 0.4.0 refuses one with them.

**A trap.** Auditors check the signature over what `jq` prints, and Go escapes `<`, `>` and `&` where `jq` does not. Such characters in a name are written as `%XX`.

**What is left.** A restore that is resumed after the comparison does not list the differences again. The first run now warns of each at once. A drill never resumes.

**The tests** are the drill in `TestAViewThatNoDumpRebuildsStopsHandoffsAndARestoreButNoSyncPoint`, and `TestADrillSignsNamesThatEveryEncoderOfJSONSpellsAlike`.
