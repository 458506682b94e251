# K204: `lost-writes` called an empty list whole

State: mended. Harm: wrong answer. Mechanism: rejoins.

**Found by** an independent test that a model ran.

**How it showed.** A failover was stuck at one node, and the other opened and took ten payments. The failover was started again from the same sync point while that node's agent was down.
`lost-writes` exited with 0 and wrote an empty file, and the node then undid the payments. If the node lost its disk instead, the list was still called whole after it had opened again.

**Cause.** `listsAll` asked whether a row of `tidemark.reigns` said "incomplete". A node that had not begun to save had no such row, and nor had a new disk.

**Fix.** A list is whole only if [the node has recorded](../a-report-is-whole-by-its-records.md) every reign that the report is about.

**Cost.** `lost-writes` now also names a node whose agent has not acted on the failover yet, even if that has nothing to list.

**Test.** `TestStartingAgainCallsNoListWholeThatANodeHasNotSaved`, which failed without the fix.
