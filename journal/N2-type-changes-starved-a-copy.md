# N2: a copy never ended while a composite type kept gaining attributes

2027-01-05

**How it showed.** With an `ALTER TYPE ... ADD ATTRIBUTE` ten times a second, a node's copy failed with `22P02` at every try.

**The cause.** The primary prints a composite value as its type is now, and the copy's schema has the type as the snapshot saw it. That fails on the standby. Only snapshots that the primary
found spoiled counted towards making migrations wait, and a failure on the standby even set the count back.

**The fix.** Every failure under a snapshot counts. That also covers a label or a name that changed.

**The test.** `TestACopyThatTypeChangesSpoilKeepsThemWaiting`.

**What it cost.** From its third try on, a copy that fails for another reason keeps migrations waiting too, while it runs and for at most 15 s at a time.
