# T9901: before its first lease, a restarted server tells a retry of a commit that nobody has heard of

**Open.**

**Found by** a model's independent test of the fixes to the extension.

**How it shows.** On a node without a replica, a reply is held while the partner and the renewers are silent. The machine restarts. With no lease yet, a volatile function finds the commit and says so.
The node then comes back with a disk from just before that commit, and is admitted. It takes all three faults.

**Cause.** What [T9103](T9103-a-retry-is-told-of-an-unheard-commit.md)'s fix goes by is in shared memory, which a restart clears.

**No fix was tried.** Refusing such answers until the first lease would do. That also refuses every `DO` block and volatile function on a former primary that has restarted, which is where operators look for lost
writes, so it needs more care than there was time for.

**Test.** Its script in `test/known-bugs` is expected to fail.
