# R4000: a replaced leader could commit its stale rows on another node

State: mended. Harm: wrong answer. Mechanism: subscribers and foreign tables.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran, by reading. It was then shown on two servers, with a partner that does not answer.

**How it showed.** `INSERT INTO a_foreign_table SELECT ...` committed on the other node before any second machine had said that this server still leads. Its client was cut off, but the rows stayed. A successor does not wait for the end of its predecessor's lease, so for up to a lease those rows could be stale. They could also come from a commit that was visible, and then lost.

**The cause.** The check before the wrapper's commit went by the lease alone. The wait for the partner came with our own commit, which is after the wrapper's.

**The fix.** What a foreign server is about to commit is an answer like a row, and waits for the same things first. If that fails, the transaction is refused with `25006`, and has written nothing.

**The cost.** A write through a foreign table takes up to one more round trip to the partner, and none under a permit with no other commit on its way. Not measured.

**The test.** `TestAForeignServerCommitsOnlyOnceThisOneIsKnownToLead`, which failed before the fix.
