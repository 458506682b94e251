# T4714: no instant can be proved or restored while a node is added or retired

2027-01-09. Open.

**Who found it.** The outside check, [run without its excuse](../tests-that-were-made-lenient.md) for such rounds. The limits named it, but the known issues did not.

**How it showed.** `restore --at` and `proof --at` refused a time within the 3 s between two sync points, as a node was added.

**The cause.** An instant is checked between two markers that cover the same nodes. A new node has no commits from before its copy, as in Y5b.

**What was tried.** No fix, for lack of time. One could answer from the other nodes up to the new one's first commit, if a marker vouched that it had none before.

**The test** is its script in `test/known-bugs`, which adds a node.
