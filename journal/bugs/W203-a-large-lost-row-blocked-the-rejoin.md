# W203: one large lost row blocked the rejoin for ever

State: mended. Harm: stops sync points. Mechanism: rejoins.

**Found by** an independent test that a model ran.

**How it showed.** A failover lost three payments and an update of an XML document of 160 MB. The agent tried to save them for ever, and `--discard-unreported` did not help. The new primary had no standby.

**Cause.** A change was one `json` value with both images, in which each `<` or `>` takes six bytes. That passed PostgreSQL's 1 GB, and the failure counted as a passing one.

**Fix.** A change of over 16 MB is stored as rows of about 1 MB each, which the report joins (`rejoin/pieces.go`). The same code serves a failover to an earlier point and a node that was being added. The command no longer holds such a change whole, either.
If the server refuses a value all the same, with an error of class 22 or 54, the node stops and asks.

Not to escape those characters would have mended this document, but a control character still takes six bytes. A table of its own for the pieces would have needed format 5, and a second way until then.

**Cost.** Whoever reads `tidemark.lost_writes` by SQL has to join the pieces.

**Test.** `TestALongChangeIsStoredInPiecesAndReportedWhole`, which failed without the fix.
