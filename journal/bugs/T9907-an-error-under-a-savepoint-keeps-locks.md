# T9907: with max_loss, an error under a savepoint waits with its transaction's locks

**Open.**

**Found by** a model's independent test of the fixes to the extension.

**How it shows.** With the link cut, a transaction with `max_loss = 0` updates a row, sets a savepoint and fails a check. The error waits for up to `max_loss_timeout`, and the row stays locked meanwhile.

**Cause.** Only the subtransaction has ended. A unique violation did so before, and the fix of T8001 widened it to most errors of a write.

**No fix was tried.** The error cannot go earlier, and the outer transaction's locks cannot be dropped. Closing the connection once somebody waits for a lock is the one way left. T8001 was worse, so its fix stays.

**Test.** Its script in `test/known-bugs` is expected to fail.
