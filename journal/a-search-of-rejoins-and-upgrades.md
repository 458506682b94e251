# A search of rejoins, the way back, upgrades and commits across nodes

2027-01-10. By a model that had written none of this code. **It took well under the two hours that were asked for:** under ten minutes by the machine's clock. Only the first two suspects were tried on the real programs.

**Read against the promises:** `role/rejoin` but for long rows and `unapplied`, `role/handoff/back.go` and `point.go`, `promote.Intact`, `cli/rejoin.go`, `role/upgrade`, the resolver but for its crew, the SQL of decisions, and the client's attempt.
The C code of tickets and prepared parts was not read.

| Suspect | Verdict |
|---|---|
| Starting again drops the finding that a disk is old | Shown, and mended: [U1302](bugs/U1302-a-short-report-after-starting-again.md) |
| Step 3 drops a dump that sync points need | True, and mended with [B103](bugs/B103-a-change-by-hand-during-the-upgrade.md) |
| A home that has stepped down vouches for a reign of which its disk has only part | No, by reading. Its row of that reign is then marked incomplete. |
| A way back keeps half a transfer after a guess, or after a rewind has begun | No, by reading. `Intact` asks for both. |
| A handoff between the plan and the updates of step 3 updates the primary first | It can. By reading, this release's library stores format 4's records on the former catalog. |
| A home that has started again answers for the stuck reign as a standby, and so as lacking | It can, for a moment, by reading. The part waits until the home opens, or asks the operator. |
| A way back after the stage `compare` finds its subscriptions disabled, though nothing was undone | True, by reading, and left. Their comment says so, and no row is lost. |
| The client rolls a part back after a commit of unknown outcome | No, by reading |
