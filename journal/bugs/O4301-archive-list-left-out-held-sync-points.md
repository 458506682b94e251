# O4301: "archive list" left out held sync points that restored

State: mended. Harm: misleads. Mechanism: the archive.

2027-01-10. Mended.

**Found by** an independent test that a model ran, which saw it once and left it as a lead. The held points were from before a node that was later added and retired. Nothing was lost.

**The cause.** The list is first drawn from the objects' names, and then narrowed by the number of nodes in the markers. The first step took a node whose objects had begun to expire for a member since the start, so it struck every earlier sync point.

**The fix.** That guess is made only if the markers cannot be read.

**The test** is `TestALaterNodeWhoseObjectsHaveExpiredHidesNoEarlierSyncPoint`.
