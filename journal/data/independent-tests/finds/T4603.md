# T4603 The Go package takes a read of the standby for the primary's, if that server is promoted before the commit
- **Promise:** D1 and O1. `client/transact.go` and `client/outcome.go`: a read on a fenced server may be stale, and is run again.
- **Harm:** `Transact` ends as `Committed` on the primary, with a read that lacks a commit which had been acknowledged before the call began. No error. It is as stale as the standby was.
- **Takes:** no fault, but a narrow scene. A Client has had no call for a node since a switchover, so it still uses the former primary. It reads there just before the switchover back, and its transaction lasts until that side has opened (1 to 2 s).
  The hook `before_seal` only times the read. If the read is over about 2 s earlier, the Client's search cuts that connection, and the call is run again.
- **Cause:** the receipt carries the epoch in which the server is open at the `COMMIT` (`tm_receipt_ask` in `commit/receipt.c`), and `commitLeg` (`client/attempt.go`) takes that for the whole transaction. Only writes pass `tm_check_reign`.
  By reading, `rollBackAndAsk` has the same hole for work that fails, as with "no such account".
- **A rule:** the receipt says -1 if any statement of the transaction began while the server was fenced. The same for the question after a failure.
- **Counts:** broken 3 of 3 (one with `FORM=read-only`). `CONTROL=1` held 2 of 2. On a starved machine the switchover can outlast the Client's 2 s, and the case then holds without a fix.
- **Script:** `T4603-a-read-of-the-standby-passes-for-the-primarys`, with `support-T4603-client.go`.
