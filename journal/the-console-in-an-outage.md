# The console said false things in an outage

**The problem.** The page had only been looked at with one slow shard. With a whole region gone it was wrong in seven ways, and they had three causes.

| Cause | What it said | The rule now |
|---|---|---|
| No bad news was taken for good news | A selected node of a dead fleet was "Keeping up". Silence was "none", "0 B" or "not writable". | A holdup that names no node holds every node. "Keeping up" needs a fresh sync point. A value from a process that did not answer is "not known". |
| The page had its own words for what `status` decides | A lost region was "A handoff". The age of the last sync point was "the work that a failover would lose". A fork's proof claimed the commits that it undid. | Who is at fault, the cost and the objections come from the report. |
| Old figures stayed up | A selection froze its panel, which then named the old primary. A proxy's 401 in JSON left HEALTHY. | The page is patched in place, so a selection lasts exactly as long as its text is true. Anything but a fresh report greys the page out. |

**Options for the selection.** Redrawing everything loses it once a second, which is why panels were frozen. Freezing for at most a few seconds would still show a false primary for
that long. Patching is ten lines.

**The test** drives Chromium with `chromedp`. Dumping the page once, as the older test does, cannot select text or lose a login. It kills each region in turn, and compares the page with `status --json`, with and without a node selected.
