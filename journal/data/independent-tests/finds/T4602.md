# T4602 The Go package drops the warning TM002 that comes with a retry's unique violation

**In the repository this bug is T4605: the id T4602 is taken by an older one.**
- **Promise:** M3 and M5. `docs/concepts/max-loss.md`: "Every error and notice waits too, a unique violation included", and the warning `TM002` is `Receipt.Unprotected`. `Receipt` "is returned with an error too".
- **Harm:** a retry under `WithMaxLoss(0)` gets 23505 with `Unprotected` false, which is just what it gets when the first attempt is safe. A failover with no flag then loses the payment. A plain driver does get `TM002` before the error.
- **Takes:** a cut link, an operator's `max-loss suspend`, and a retry that finds its work by a unique violation. The loss itself is what a suspension allows; the bug is that this client is not told.
- **Cause:** `sendToEnd` (`client/receipt.go`) and `commitLeg` (`client/attempt.go`) look at the notice only after a success. By reading, they also drop one that came during `Transact`'s work, or on a part. The package owns `OnNotice`, so the caller has no other way to see it.
- **A rule:** any `TM002` on any leg of the last attempt sets `Unprotected`, whatever the outcome.
- **Counts:** broken 2 of 2. `CONTROL=1` held 2 of 2.
- **Script:** `T4602-the-go-package-drops-the-warning-of-a-retry`, with `support-T4602-client.go`.
