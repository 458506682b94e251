# B300: a leader that was frozen with its clocks is read

**Open.** No fix was built. Shown by a model's independent test of [the lease for reads](../a-lease-for-reads.md).

**How it shows.** One machine is frozen with all its clocks, and the other region is promoted and takes a write. The machine wakes with the rest of its lease, and shows one row of two.

**Cause.** A commit asks the partner, whose clock has run. A read asks only if some commit is unheard.

**The fix that is known.** No clock of the machine can show the pause, so a shorter lease does not help. Every read must ask the partner after it has taken its snapshot: `await_listener` in `commit/finding.c` would
always ask, with a new question. Each read then costs a round trip in the region even on an idle node, and a renewal of about 230 ms while the partner is away. Readers that wait together should share one question first.

**The test** is `test/known-bugs/B300-a-frozen-leader-is-read`, which is expected to fail.
