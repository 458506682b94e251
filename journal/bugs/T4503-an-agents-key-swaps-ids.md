# T4503: with an agent's key, a signer can swap two tables' ids

2027-01-09. Open; no fix has been tried yet.

**Found by** the work on [T602](T602-a-forged-instant.md), which left it.

**How it showed.** One commit set a value to 100, and the next set it back. The script swaps that table's id with another's in a copy of the segment, and signs the books with the agent's key.
`verify_instant.py` then accepts a proof that has 0 between the commits. With an operator's key it refuses.

**The cause.** Commits name tables by id, and no marker covers which name has which id.

**What a fix needs.** A new version of the marker, or of the link of commits, that hashes the ids with the names. Sync points from before it would stay open to this.

**The test** is `test/known-bugs/T4503-an-agents-key-swaps-two-tables-ids`.
