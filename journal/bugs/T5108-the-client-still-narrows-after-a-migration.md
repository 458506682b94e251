# T5108: The client still narrows after a migration (S12; T4109 in other forms)

**Mended for numbers in `Commit`, open in `Transact`.** Found by a model's independent test of the fixes to SQL, copies and the Go package. The cause is from reading the code.

Harm: Commit stores "00501" as 501 after int to text. Transact stores 1234567.89 as 1234570.00 after real to numeric. Both say Committed.

Cause: client/rounding.go:21 looks only for floats given to an integer. client/transact.go:81 uses pgx's own cache of statements, with no such check.

Commit: none. Broken before too; 82d87655 misses them.

**The fix.** `Commit` prepares a statement anew if it gives a string to an integer or a `numeric`, which costs up to two round trips. `TestAWidenedColumnGetsTheWholeValue` shows it.

**What remains.** No fix has been tried for `Transact`. By the code, `Commit` also still normalises a string as another former type would, such as `uuid`.

**The test** of `Transact` is `test/known-bugs/T5108-the-client-still-narrows-after-a-migration`, which is expected to fail.
